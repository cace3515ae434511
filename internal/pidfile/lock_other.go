//go:build !unix

package pidfile

import (
	"errors"
	"os"
)

func lockFile(*os.File) error { return errors.ErrUnsupported }

func findLockHolder(*os.File) (int, error) { return 0, errors.ErrUnsupported }
