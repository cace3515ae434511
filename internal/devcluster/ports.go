package devcluster

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"

	"github.com/tinmoor/coset/internal/errcode"
)

// FindFreePorts allocates from blocks of ports below the ephemeral range, where
// an outgoing connection cannot take the port of a stopped server.
const (
	firstBlockPort = 2048
	portBlockSize  = 128
	portBlockCount = 62
)

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func checkPortsFree(basePort, count int) error {
	if basePort < 1 || basePort > math.MaxUint16+1-count {
		return errcode.New(errcode.Invalid, "%d ports from %d do not fit between 1 and %d", count, basePort, math.MaxUint16)
	}
	for port := basePort; port < basePort+count; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return fmt.Errorf("ports %d to %d are not all free: %w", basePort, basePort+count-1, err)
		}
	}
	return nil
}

// FindFreePorts returns the first of count consecutive free loopback ports. No
// other call, in any process, returns them until release is called or this process ends.
func FindFreePorts(count int) (basePort int, release func(), err error) {
	blockCount := (count + portBlockSize - 1) / portBlockSize
	for _, block := range rand.Perm(max(0, portBlockCount-blockCount+1)) {
		basePort = firstBlockPort + block*portBlockSize
		release, err = reserveBlocks(basePort, blockCount)
		if err == nil {
			err = checkPortsFree(basePort, count)
		}
		if err == nil {
			return basePort, release, nil
		}
		release()
	}
	return 0, nil, errors.Join(fmt.Errorf("found no %d consecutive free ports", count), err)
}

// reserveBlocks binds the first port of each block for UDP, which leaves its TCP port free.
func reserveBlocks(basePort, blockCount int) (release func(), err error) {
	var sockets []net.PacketConn
	release = func() {
		for _, socket := range sockets {
			socket.Close()
		}
	}
	for block := range blockCount {
		socket, err := net.ListenPacket("udp", formatAddress(basePort+block*portBlockSize))
		if err != nil {
			return release, err
		}
		sockets = append(sockets, socket)
	}
	return release, nil
}
