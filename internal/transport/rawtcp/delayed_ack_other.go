//go:build !linux

package rawtcp

import "syscall"

// DelayAcknowledgements does nothing on a system without TCP_QUICKACK.
func DelayAcknowledgements(syscall.RawConn) {}
