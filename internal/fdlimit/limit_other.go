//go:build !unix

package fdlimit

// GetLimit returns the number of files and sockets that the process may now have open.
func GetLimit() int64 { return unlimited }
