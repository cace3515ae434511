package base

import (
	"net"
	"os"
	"strconv"
)

// GetPublicAddress returns the address that S3 clients use: the given host, or this machine's name
// for a wildcard, with the port that listener has.
func GetPublicAddress(listenAddress string, listener net.Listener) string {
	host, _, _ := net.SplitHostPort(listenAddress)
	bound := listener.Addr().(*net.TCPAddr)
	if bound.IP.IsUnspecified() {
		host, _ = os.Hostname()
	}
	return net.JoinHostPort(host, strconv.Itoa(bound.Port))
}
