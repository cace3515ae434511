//go:build !linux

package localfs

import (
	"errors"
	"os"
)

// DefaultQuietPeriod is 0, because it would apply to every file here. A file is watched for minUnchangedDuration instead.
const DefaultQuietPeriod = 0

func EnlargePipe(any) {}

func preallocateFile(*os.File, int64) {}

func startWriteback(*os.File) {}

func detectWriter(*os.File) writerState { return writerUnknown }

// hasReliableChangeTime recognizes FAT and exFAT, which have no change time of their own, by their precision.
func hasReliableChangeTime(file *os.File) bool {
	_, changedAt := getChangeState(file)
	return getChangeTimeInterval(changedAt) == fineChangeTimeInterval
}

func copyAccessList(*os.File, string) error { return nil }

func setExtendedAttribute(*os.File, string, string) error { return errors.ErrUnsupported }

func getExtendedAttribute(*os.File, string) (string, error) { return "", errors.ErrUnsupported }

func hasNewChangeTime(_, _ os.FileInfo) bool { return false }

func renameExclusively(*os.Root, string, string) error { return errors.ErrUnsupported }

func exchangeFiles(*os.Root, string, string) error { return errors.ErrUnsupported }
