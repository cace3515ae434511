//go:build !linux

package gateway

import "net"

// hasUnacknowledgedBytes is implemented only for Linux.
func hasUnacknowledgedBytes(net.Conn) bool { return false }
