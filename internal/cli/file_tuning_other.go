//go:build !linux

package cli

import (
	"os"

	"github.com/tinmoor/coset"
)

func prefaultHeap(*coset.Client, int64) {}

func enlargePipe(any) {}

func preallocateFile(*os.File, int64) {}

func startWriteback(*os.File) {}

func isOpenForWriting(*os.File) bool { return false }

func copyAccessList(*os.File, string) error { return nil }
