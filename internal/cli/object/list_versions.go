package object

import (
	"errors"
	"fmt"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
)

type listedVersionDocument struct {
	IsLatest       bool `json:"latest"`
	IsDeleteMarker bool `json:"delete_marker"`
	IsAlias        bool `json:"alias"`
	objectDocument
}

func newListedVersionDocument(info coset.VersionInfo) listedVersionDocument {
	return listedVersionDocument{info.Latest, info.DeleteMarker, info.Alias, newObjectDocument(info.ObjectInfo)}
}

func (d listedVersionDocument) String() string {
	state := "kept"
	if d.IsDeleteMarker {
		state = "deleted"
	} else if d.IsLatest {
		state = "current"
	} else if d.IsAlias {
		state = "alias"
	}
	return fmt.Sprintf("%s %-7s %s", d.Version, state, formatListLine(d.ModifiedAt.Format(base.VersionTimeLayout), d.Size, d.Key))
}

// versionFlag is the value of --version. It is zero if the flag is not given.
type versionFlag coset.VersionID

func (v *versionFlag) String() string { return "" }

func (v *versionFlag) Type() string { return "id" }

func (v *versionFlag) Set(text string) error {
	id, err := coset.ParseID[coset.VersionID](text)
	if *v = versionFlag(id); err != nil || id == (coset.VersionID{}) {
		return errors.New("expected the 32 hexadecimal digits that ls --versions prints")
	}
	return nil
}
