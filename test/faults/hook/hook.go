// Package hook defines the settings through which the fault campaign controls a faultnode process.
package hook

import (
	"syscall"
	"time"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// FileName is the JSON file with the Settings, in the server's directory. The process reads it when it starts and
	// after each SIGUSR1.
	FileName = "hooks.json"
	// AppliedFileName is created beside it once the settings are in effect.
	AppliedFileName = "hooks.applied"
	// CrashExitCode is the exit code of an injected crash.
	CrashExitCode = 77
	// WrongIndexMessage is logged by a server that receives the share of another index.
	WrongIndexMessage = "received a share of another index"
)

// Settings are the faults of one server. The zero value is a healthy server.
type Settings struct {
	// CrashesNow, CrashOperation and CrashStep each cut the power. CrashOperation does so before the disk write with
	// that number, counted from 1 since the settings were read.
	CrashesNow     bool
	CrashOperation int64
	CrashStep      *Step
	// TokenPath, if set, limits CrashStep to the one server that creates this file.
	TokenPath string
	// UnsyncedPercent is the probability that an unsynced block or directory entry survives a crash.
	UnsyncedPercent int

	FailsSyncs bool
	IsDiskFull bool
	// DiskDelay is added to every disk operation. BlocksDisk blocks each until the settings change, and FailsDisk fails each.
	DiskDelay  time.Duration
	BlocksDisk bool
	FailsDisk  bool
	// OpenErrno, unless it is 0, fails every open and creation of a file.
	OpenErrno syscall.Errno
	// ClockOffset shifts the wall clock, in a binary built with the clockjump tag and its overlay.
	ClockOffset time.Duration

	// CorruptsMessages flips a bit in every share range and repair message that the server sends.
	CorruptsMessages bool
	// ForgesShares replaces every stored share, once, by other symbols with valid fingerprints.
	ForgesShares bool
	CatalogLie   CatalogLie
}

// Step selects messages of the repair protocol.
type Step struct {
	Method                 transport.Method
	IsOutgoing, IsResponse bool
	// Kind applies to the requests of repair.DeliverEndpoint.
	Kind repair.Kind
}

// CatalogLie is a way in which a voter falsifies its answers.
type CatalogLie string

// The lies of a catalog.
const (
	// OtherKey answers with the version of the key whose last byte differs in its lowest bit.
	OtherKey CatalogLie = "other-key"
	// ShortData moves bytes from the file to its trailer.
	ShortData CatalogLie = "short-data"
	// ShortSegment drops the end of the segment.
	ShortSegment CatalogLie = "short-segment"
	// LowerDimension names another threshold.
	LowerDimension CatalogLie = "lower-dimension"
	// SwappedParts reverses the layout hint of a multipart version, and names another segment as its source.
	SwappedParts CatalogLie = "swapped-parts"
	// OneGroupPlacement names one group for every zone of each placement.
	OneGroupPlacement CatalogLie = "one-group-placement"
)
