//go:build !linux

package gateway

import "net"

// findArrowProcess is implemented only for Linux.
func findArrowProcess(net.Conn, int) int { return 0 }
