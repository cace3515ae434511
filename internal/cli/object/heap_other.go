//go:build !linux

package object

import "github.com/tinmoor/coset"

func prefaultHeap(*coset.Client, int64) {}
