//go:build !linux

package entropy

import "crypto/rand"

// kernelReader reads the kernel's generator. It is safe for concurrent use.
var kernelReader = rand.Reader
