package cli

import (
	"fmt"

	"github.com/tinmoor/coset"
)

type listedVersionDocument struct {
	IsLatest       bool `json:"latest"`
	IsDeleteMarker bool `json:"delete_marker"`
	objectDocument
}

func newListedVersionDocument(info coset.VersionInfo) listedVersionDocument {
	return listedVersionDocument{info.Latest, info.DeleteMarker, newObjectDocument(info.ObjectInfo)}
}

func (d listedVersionDocument) String() string {
	state := "kept"
	if d.IsDeleteMarker {
		state = "deleted"
	} else if d.IsLatest {
		state = "current"
	}
	return fmt.Sprintf("%s %-7s %s", d.Version, state, d.objectDocument)
}
