//go:build !linux

package rawtcp

import (
	"net"
	"time"
)

// GetReceiveAge returns 0 on a system without TCP_INFO.
func GetReceiveAge(*net.TCPConn) time.Duration { return 0 }
