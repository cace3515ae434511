package catalogclient

import (
	"github.com/tinmoor/coset/internal/errcode"
)

func newLengthError(actual, expected int) error {
	return errcode.New(errcode.Internal, "the catalog's reply has %d elements; expected %d", actual, expected)
}
