//go:build !linux

package cli

import (
	"errors"
	"os"

	"github.com/tinmoor/coset"
)

func prefaultHeap(*coset.Client, int64) {}

func enlargePipe(any) {}

func preallocateFile(*os.File, int64) {}

func startWriteback(*os.File) {}

func isOpenForWriting(*os.File) bool { return false }

func copyAccessList(*os.File, string) error { return nil }

func setExtendedAttribute(*os.File, string, string) error { return errors.ErrUnsupported }

func getExtendedAttribute(*os.File, string) (string, error) { return "", errors.ErrUnsupported }
