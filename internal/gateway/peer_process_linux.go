package gateway

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// findArrowProcess returns the ID of the process at the other end of connection, if the gateway may inspect it and it has
// loaded Arrow, which a proxy has not. Otherwise it returns 0. It tries likelyID first.
func findArrowProcess(connection net.Conn, likelyID int) int {
	inode := findPeerInode(connection)
	if inode == 0 {
		return 0
	}
	hasSocket := func(process procfs.Proc) bool {
		targets, _ := process.FileDescriptorTargets() // It has none if it is another user's.
		return slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode))
	}
	process, err := procfs.NewProc(likelyID)
	if err != nil || !hasSocket(process) {
		processes, _ := procfs.AllProcs()
		sortNewestFirst(processes, readLastProcessID()) // A client is usually among the newest, and Arrow waits only 3 s.
		index := slices.IndexFunc(processes, hasSocket)
		if index < 0 {
			return 0
		}
		process = processes[index]
	}
	mappings, _ := process.ProcMaps()
	if !slices.ContainsFunc(mappings, isArrowLibrary) {
		return 0
	}
	return process.PID
}

// readLastProcessID returns the ID that the kernel has assigned last, or 0.
func readLastProcessID() int {
	contents, _ := os.ReadFile("/proc/loadavg")
	line := strings.TrimSpace(string(contents))
	lastID, _ := strconv.Atoi(line[strings.LastIndexByte(line, ' ')+1:])
	return lastID
}

// sortNewestFirst takes the IDs above lastID for older ones, because IDs wrap around at kernel.pid_max.
func sortNewestFirst(processes procfs.Procs, lastID int) {
	slices.SortFunc(processes, func(a, b procfs.Proc) int { return cmp.Compare(uint(lastID-a.PID), uint(lastID-b.PID)) })
}

func isArrowLibrary(mapping *procfs.ProcMap) bool {
	name := path.Base(mapping.Pathname)
	return strings.HasPrefix(name, "libarrow") || name == "arrow.so" // The second is that of R.
}

// findPeerInode returns the inode of the other socket of connection if it is in this network namespace, and otherwise 0. See sock_diag(7).
func findPeerInode(connection net.Conn) uint32 {
	local, isTCP := connection.LocalAddr().(*net.TCPAddr)
	peer, isPeerTCP := connection.RemoteAddr().(*net.TCPAddr)
	if !isTCP || !isPeerTCP {
		return 0
	}
	// The offsets are those of inet_diag_req_v2 and inet_diag_msg.
	const requestSize, peerPortOffset, localPortOffset, peerIPOffset, localIPOffset, cookieOffset = 56, 8, 10, 12, 28, 48
	const replySize, stateOffset, inodeOffset = 72, 1, 68
	message := make([]byte, unix.NLMSG_HDRLEN+requestSize)
	_, _ = binary.Encode(message, binary.NativeEndian, unix.NlMsghdr{Len: uint32(len(message)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST})
	request := message[unix.NLMSG_HDRLEN:]
	if request[0], request[1] = unix.AF_INET6, unix.IPPROTO_TCP; peer.IP.To4() != nil {
		request[0] = unix.AF_INET
	}
	binary.BigEndian.PutUint16(request[peerPortOffset:], uint16(peer.Port))
	binary.BigEndian.PutUint16(request[localPortOffset:], uint16(local.Port))
	copy(request[peerIPOffset:], peer.AddrPort().Addr().Unmap().AsSlice())
	copy(request[localIPOffset:], local.AddrPort().Addr().Unmap().AsSlice())
	binary.NativeEndian.PutUint64(request[cookieOffset:], ^uint64(0))

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(descriptor)
	if _, err := unix.Write(descriptor, message); err != nil {
		return 0
	}
	message = make([]byte, 1024)
	length, err := unix.Read(descriptor, message)
	var header unix.NlMsghdr
	_, _ = binary.Decode(message, binary.NativeEndian, &header)
	reply := message[unix.NLMSG_HDRLEN:]
	if err != nil || length < unix.NLMSG_HDRLEN+replySize || header.Type != unix.SOCK_DIAG_BY_FAMILY || reply[stateOffset] != unix.BPF_TCP_ESTABLISHED {
		return 0
	}
	return binary.NativeEndian.Uint32(reply[inodeOffset:])
}
