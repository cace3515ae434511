//go:build unix

package netfault

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func mapFile(path string, isWritable bool) ([]byte, error) {
	flag, protection := os.O_RDONLY, unix.PROT_READ
	if isWritable {
		flag, protection = os.O_RDWR, unix.PROT_READ|unix.PROT_WRITE
	}
	file, err := os.OpenFile(path, flag, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != tableSize {
		return nil, fmt.Errorf("the file has %d bytes; expected %d", info.Size(), tableSize)
	}
	return unix.Mmap(int(file.Fd()), 0, tableSize, protection, unix.MAP_SHARED)
}

func unmapFile(memory []byte) error { return unix.Munmap(memory) }
