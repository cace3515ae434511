package base

import (
	"errors"

	"github.com/tinmoor/coset"
)

// VersionFlag is the value of --version. It is zero if the flag is not given.
type VersionFlag coset.VersionID

func (v *VersionFlag) String() string { return "" }

func (v *VersionFlag) Type() string { return "id" }

func (v *VersionFlag) Set(text string) error {
	id, err := coset.ParseID[coset.VersionID](text)
	if *v = VersionFlag(id); err != nil || id == (coset.VersionID{}) {
		return errors.New("expected the 32 hexadecimal digits that ls --versions prints")
	}
	return nil
}
