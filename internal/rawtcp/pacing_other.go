//go:build !linux

package rawtcp

import "net"

// DisableLoopbackPacing does nothing on this platform.
func DisableLoopbackPacing(*net.TCPConn) {}
