package laterequest

import (
	"encoding/binary"

	"golang.org/x/sys/windows"
)

// isClosedByPeer reads the connection's state, which is the first field of TCP_INFO_v0.
func isClosedByPeer(descriptor uintptr) bool {
	const tcpInfoControlCode, closeWaitState = 0xd8000027, 7 // SIO_TCP_INFO and TCPSTATE_CLOSE_WAIT
	var version [4]byte
	var info [128]byte
	var infoSize uint32
	err := windows.WSAIoctl(windows.Handle(descriptor), tcpInfoControlCode, &version[0], uint32(len(version)), &info[0], uint32(len(info)), &infoSize, nil, 0)
	return err == nil && binary.NativeEndian.Uint32(info[:]) == closeWaitState
}
