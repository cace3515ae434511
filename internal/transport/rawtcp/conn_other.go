//go:build !linux || race

package rawtcp

import "net"

// Wrap returns conn. Raw system calls are specific to Linux, and the race detector does not see them.
func Wrap(conn net.Conn) net.Conn { return conn }
