//go:build unix

package fdlimit

import "golang.org/x/sys/unix"

// GetLimit returns the number of files and sockets that the process may now have open.
func GetLimit() int64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return unlimited
	}
	return int64(min(limit.Cur, unlimited))
}
