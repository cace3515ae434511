package object

import (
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
