//go:build !unix

package localfs

import (
	"errors"
	"os"
	"time"
)

func copyOwner(*os.File, os.FileInfo) error { return nil }

func tryLockFile(*os.File, int) bool { return true }

func getChangeState(*os.File) (stamp string, changedAt time.Time) { return "", time.Time{} }

func getInode(os.FileInfo) uint64 { return 0 }

func duplicateDescriptor(int, string) (*os.File, error) { return nil, errors.ErrUnsupported }
