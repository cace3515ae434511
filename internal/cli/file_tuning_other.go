//go:build !linux

package cli

import (
	"errors"
	"os"
	"time"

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

func getChangeTime(os.FileInfo) time.Time { return time.Time{} }

func renameExclusively(*os.Root, string, string) error { return errors.ErrUnsupported }

func exchangeFiles(*os.Root, string, string) error { return errors.ErrUnsupported }
