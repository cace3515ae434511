//go:build !linux

package cli

import (
	"io"

	"github.com/tinmoor/coset"
)

func prefaultHeap(*coset.Client, int64) {}

func enlargePipe(any) {}

func (f preallocatingFile) preallocate(int64) (_ io.Writer, stop func()) { return f, func() {} }
