//go:build !linux

package laterequest

import "net"

const hasSendQueueLength = false

func getSendQueueLength(net.Conn) (length uint32, isKnown bool) { return 0, false }
