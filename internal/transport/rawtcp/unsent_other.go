//go:build !linux && !darwin

package rawtcp

import "net"

// LimitUnsentBytes does nothing on a system without TCP_NOTSENT_LOWAT.
func LimitUnsentBytes(*net.TCPConn, int) {}
