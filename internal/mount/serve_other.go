//go:build !linux

package mount

import (
	"context"

	"github.com/tinmoor/coset/internal/errcode"
)

// Serve fails on this platform.
func Serve(context.Context, Options) error {
	return errcode.New(errcode.Invalid, "coset mount needs Linux")
}
