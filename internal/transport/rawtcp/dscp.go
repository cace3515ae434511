package rawtcp

import (
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// MaxDSCP is the highest differentiated services code point.
const MaxDSCP = 63

// Marker is a simulated connection that has a DSCP.
type Marker interface{ SetDSCP(codePoint int) }

// SetDSCP marks the packets that connection sends from now on. A failure only leaves them unmarked, so it is ignored.
func SetDSCP(connection *net.TCPConn, codePoint int) {
	// The lowest 2 bits of the field belong to explicit congestion notification.
	trafficClass := codePoint << 2
	if address, isTCP := connection.RemoteAddr().(*net.TCPAddr); isTCP && address.IP.To4() == nil {
		_ = ipv6.NewConn(connection).SetTrafficClass(trafficClass)
	} else {
		_ = ipv4.NewConn(connection).SetTOS(trafficClass)
	}
}
