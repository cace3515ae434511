// Package recoveryplan is the administrator's side of a recovery or restore, and the messages that it exchanges with the voters.
package recoveryplan

import (
	"time"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// LeaseDuration is how long a voter serves after the start of a census that would have revealed a stored recovery.
	LeaseDuration = 10 * time.Second
	// LeaseExpiryDelay is how long a new catalog waits after its lineage is stored. It allows for clock rates that differ by 10%.
	LeaseExpiryDelay = LeaseDuration + LeaseDuration/10
)

// The endpoints of a recovery, which every server serves.
var (
	SurveyEndpoint  = transport.Endpoint[struct{}, Survey]{Method: 0x305, Priority: transport.Interactive}
	FenceEndpoint   = transport.Endpoint[Request, Survey]{Method: 0x306, Priority: transport.Interactive}
	RebuildEndpoint = transport.Endpoint[Request, struct{}]{Method: 0x307, Priority: transport.Interactive}
)

// Survey describes a server's Raft state to an administrator.
type Survey struct {
	gate.MemberState
	// KnownIndex is that of the newest membership that the member has heard of.
	KnownIndex uint64
	CatalogID  uint64
	// HistoryID is the CatalogID of the last recovery that may have lost commits, or zero.
	HistoryID uint64
	// Leader is the member itself or the leader that it has just heard from, or zero.
	Leader quorum.MemberID
	// LastCommandTime is zero if the end of the log holds no command.
	LastCommandTime time.Time
}

// Request describes the state in which a recovery ends.
type Request struct {
	ClusterID uint64
	// Applied has the survivors as its voters. Its HistoryID is zero if no commit can be lost.
	Applied storage.Applied
}
