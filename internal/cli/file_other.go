//go:build !unix

package cli

import (
	"os"
	"time"
)

func copyOwner(*os.File, os.FileInfo) error { return nil }

func tryLockFile(*os.File) bool { return true }

func getChangeState(*os.File) (stamp string, changedAt time.Time) { return "", time.Time{} }
