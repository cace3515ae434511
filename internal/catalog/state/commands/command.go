// Package commands defines the entries of the catalog's replicated log, and their results.
package commands

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// Command is one entry of the replicated log. Exactly one pointer is set.
type Command struct {
	// ConflictKeys names the leaderless lookups whose answer the command may change.
	ConflictKeys []string `cbor:"1,keyasint,omitempty"`
	// Time is the leader's wall clock.
	Time catalog.Timestamp `cbor:"2,keyasint"`
	// Position is the leader's reading for catalog.Position, or 0.
	Position catalog.Position `cbor:"20,keyasint,omitempty"`
	Request  *Request         `cbor:"3,keyasint,omitempty"`
	// InitializeLegacy began each term before format 4. It stops the member, which lacks the rules of the following commands.
	InitializeLegacy *Initialization `cbor:"4,keyasint,omitempty"`
	// Tick advances the catalog time and runs a bounded number of due tasks.
	Tick *time.Duration `cbor:"5,keyasint,omitempty"`
	// GroupTimers may accompany Tick.
	GroupTimers     map[topology.GroupID]schema.GroupTimers `cbor:"30,keyasint,omitempty"`
	UpdateServers   *ServerUpdate                           `cbor:"6,keyasint,omitempty"`
	ChangePlacement *PlacementChange                        `cbor:"7,keyasint,omitempty"`
	UpdateLocations *LocationUpdate                         `cbor:"8,keyasint,omitempty"`
	// InitializeFormat4 began each term of format 4, and is treated like InitializeLegacy.
	InitializeFormat4 *Initialization   `cbor:"9,keyasint,omitempty"`
	RecordLostCommits *LostCommitSurvey `cbor:"10,keyasint,omitempty"`
	// RecordRecovery is in no log, so it is valid in every format; see consensus.Options.NewRecoveryCommand.
	RecordRecovery *Recovery `cbor:"11,keyasint,omitempty"`
	// InitializeFormat5 begins each term until the upgrade from release 0.5.0 has ended.
	InitializeFormat5 *Initialization `cbor:"12,keyasint,omitempty"`
	// InitializeFormat6 begins each term once the upgrade from release 0.5.0 has ended. A voter of that release stops at this unknown operation.
	InitializeFormat6 *Initialization   `cbor:"14,keyasint,omitempty"`
	MergeRevocations  *RevocationSurvey `cbor:"90,keyasint,omitempty"`
	ChangeArbiters    *ArbiterChange    `cbor:"13,keyasint,omitempty"`
	ChangeHolder      *HolderChange     `cbor:"100,keyasint,omitempty"`
	// UpdateStandbyDisk needs format 6.
	UpdateStandbyDisk *StandbyDiskUpdate `cbor:"180,keyasint,omitempty"`
	// ConfirmedTime is the median of the voters' wall clocks, or 0 if the leader has no recent one. Locks depend on no other time.
	ConfirmedTime objectlock.Time   `cbor:"110,keyasint,omitempty"`
	MergeLocks    *LockSurvey       `cbor:"112,keyasint,omitempty"`
	EndLocks      *[]schema.LockEnd `cbor:"111,keyasint,omitempty"`
	ExpireObjects *ExpiredObjects   `cbor:"120,keyasint,omitempty"`
}

// Recovery describes a rebuild of the catalog from its surviving voters.
type Recovery struct {
	Caller     string
	IsLossless bool
}

// Request is a mutation that the leader has validated and authorized.
type Request struct {
	Mutation catalog.Mutation `cbor:"1,keyasint"`
	// Caller is the name of a lab, or the subject of a server.
	Caller string `cbor:"2,keyasint"`
	// Server is set if the caller is a server.
	Server *topology.ServerID `cbor:"3,keyasint,omitempty"`
	// IsBucketAdministrator is set if the caller administers the bucket of the mutation.
	IsBucketAdministrator bool `cbor:"4,keyasint,omitempty"`
	// ShareLength belongs to the segment that the mutation registers.
	ShareLength int64 `cbor:"5,keyasint,omitempty"`
	// IsLeaderConfig is set if the mutation applies a configuration under which the leader already runs.
	IsLeaderConfig bool `cbor:"6,keyasint,omitempty"`
	// Person is that of catalog.WithPerson.
	Person string `cbor:"90,keyasint,omitempty"`
	// SourceStates is the result of the leader's probe for each version that the mutation acknowledges: those of a
	// catalog.ConfirmVersionsRequest, or else one. It is empty if all are durable, and needs format 6.
	SourceStates []catalog.SourceState `cbor:"130,keyasint,omitempty"`
	// PredecessorGrants are the recipient's grants that the leader has found in force before the creation of another. It needs format 6.
	PredecessorGrants []grant.ID `cbor:"235,keyasint,omitempty"`
}

// GetSourceState returns the element of SourceStates at index.
func (r *Request) GetSourceState(index int) catalog.SourceState {
	if index >= len(r.SourceStates) {
		return catalog.SourcesDurable
	}
	return r.SourceStates[index]
}

// Initialization is the first command of each term. It creates the state, adapts a restored one, or upgrades its format.
type Initialization struct {
	ClusterID    uint64
	SignedConfig []byte
	// FormatVersion is the leader's. The log decides when the state is upgraded, so that a replay
	// of older entries gives the same records on every release.
	FormatVersion int `cbor:",omitempty"`
	// Voters are those of the leader's consensus cluster. It needs format 6.
	Voters []topology.ServerID `cbor:",omitempty"`
}

// NewInitializeCommand returns the command that carries initialization.
func NewInitializeCommand(initialization *Initialization) *Command {
	if initialization.FormatVersion >= 6 {
		return &Command{InitializeFormat6: initialization}
	}
	return &Command{InitializeFormat5: initialization}
}

// ServerUpdate changes the liveness and disks of some groups, and the voters.
type ServerUpdate struct {
	// Groups holds the new statuses by slot. A disk ID of 0 keeps the registered disk.
	Groups map[topology.GroupID][]topology.ServerStatus
	// Voters is nil if they are unchanged.
	Voters []topology.ServerID
	// Spares is that of the report, if Groups has one group.
	Spares map[uint8]topology.ServerID `cbor:",omitempty"`
	// VoterBytes, unless 0, is the new topology.Map.VoterBytes. It needs format 6.
	VoterBytes int64 `cbor:",omitempty"`
}

// HolderChange makes Machine, with Disk, serve as Server in place of PreviousMachine.
type HolderChange struct {
	Server, PreviousMachine, Machine topology.ServerID
	Disk                             topology.DiskID
	// MapVersion, unless 0, is the version at which the leader found the group complete without Server. Any other refuses the change.
	MapVersion uint64 `cbor:",omitempty"`
	// IsForced allows the change although Server is up.
	IsForced bool `cbor:",omitempty"`
}

// StandbyDiskUpdate states that a running standby of Server has Disk. ErasedRound is that of its catalog.StandbyDetails.
type StandbyDiskUpdate struct {
	Server      topology.ServerID
	Disk        topology.DiskID
	ErasedRound uint64 `cbor:",omitempty"`
}

// Changes reports whether the update is news for disk, which is the catalog's record of u.Disk.
func (u *StandbyDiskUpdate) Changes(disk *catalog.RetiredDisk) bool {
	return disk.Server != nil && *disk.Server == u.Server && (disk.DestroyedBy != "" || disk.ErasedRound < u.ErasedRound)
}

// ArbiterChange replaces the arbiter record, unless its index is no longer PreviousIndex. Next gets the command's log index.
type ArbiterChange struct {
	PreviousIndex uint64
	Next          topology.Arbiters
}

// PlacementChange adds a placement with Groups. Unless Replaces is 0, it is that placement's successor.
type PlacementChange struct {
	Replaces topology.PlacementID
	Groups   []topology.GroupID
	// FormerSuccessor is the current successor of Replaces, or 0. It keeps the segments that have moved to it.
	FormerSuccessor topology.PlacementID `cbor:",omitempty"`
	// MovedPermille, if not 0, moves only that part of the bytes of Replaces. See topology.PlacementSplit.
	MovedPermille int `cbor:",omitempty"`
}

// NewRequestCommand validates and authorizes a mutation of peer. It does not verify a signed configuration.
func NewRequestCommand(config *topology.Config, peer *identity.Peer, mutation *catalog.Mutation) (*Command, error) {
	if err := mutation.Validate(config); err != nil {
		return nil, err
	}
	if err := mutation.Authorize(peer); err != nil {
		return nil, err
	}
	request := &Request{Mutation: *mutation, Caller: peer.Name}
	if peer.IsServer() {
		request.Caller, request.Server = peer.GetSubject(), &peer.Server
	}
	request.IsBucketAdministrator = peer.CanAdminister(mutation.DescribeAccess().Bucket)
	if written := mutation.GetWrittenSegment(); written != nil {
		code, err := config.GetCode(written.Record.Descriptor.Dimension)
		if err != nil {
			return nil, err
		}
		record := &written.Record
		request.ShareLength = segment.NewLayout(code, record.Descriptor, record.DataLength+record.TrailerLength).GetShareLength()
	}
	return &Command{Request: request, ConflictKeys: listMutationConflictKeys(mutation)}, nil
}

// NewEndLocksCommand returns the command that carries ends.
func NewEndLocksCommand(ends []schema.LockEnd) *Command {
	command := &Command{EndLocks: new(append([]schema.LockEnd{}, ends...))}
	for _, end := range ends {
		command.ConflictKeys = append(command.ConflictKeys, makeConflictKey(end.Bucket, end.Key))
	}
	return command
}

// ExpiredObjects names keys that a catalog.ExpiryRule covered when the leader read them.
type ExpiredObjects struct {
	Bucket string
	Keys   []string
}

// NewExpireCommand returns the command that carries expired. A tick could not, because it has no conflict keys.
func NewExpireCommand(expired *ExpiredObjects) *Command {
	command := &Command{ExpireObjects: expired}
	for _, key := range expired.Keys {
		command.ConflictKeys = append(command.ConflictKeys, makeConflictKey(expired.Bucket, key))
	}
	return command
}

// ListLookupConflictKeys returns the conflict keys of a lookup.
func ListLookupConflictKeys(bucket, key string) []string {
	return []string{bucket, makeConflictKey(bucket, key)}
}

func makeConflictKey(bucket, key string) string { return bucket + "/" + key }

// listMutationConflictKeys omits moves: a reader that gets an old placement asks for the new one.
func listMutationConflictKeys(mutation *catalog.Mutation) []string {
	var keys []string
	switch {
	case mutation.Commit != nil:
		keys = append(keys, makeConflictKey(mutation.Commit.Head.Record.Descriptor.Bucket, mutation.Commit.Key))
	case mutation.CompleteUpload != nil:
		keys = append(keys, makeConflictKey(mutation.CompleteUpload.Upload.Bucket, mutation.CompleteUpload.Upload.Key))
	case mutation.Delete != nil:
		for _, target := range mutation.Delete.Targets {
			keys = append(keys, makeConflictKey(mutation.Delete.Bucket, target.Key))
		}
	case mutation.SetTags != nil:
		keys = append(keys, makeConflictKey(mutation.SetTags.Bucket, mutation.SetTags.Key))
	case mutation.Undelete != nil:
		keys = append(keys, makeConflictKey(mutation.Undelete.Bucket, mutation.Undelete.Key))
	case mutation.SetFileTime != nil:
		keys = append(keys, makeConflictKey(mutation.SetFileTime.Bucket, mutation.SetFileTime.Key))
	case mutation.SetLock != nil:
		keys = append(keys, makeConflictKey(mutation.SetLock.Bucket, mutation.SetLock.Key))
	case mutation.Purge != nil && mutation.Purge.IsPrefix:
		keys = append(keys, mutation.Purge.Bucket)
	case mutation.Purge != nil:
		keys = append(keys, makeConflictKey(mutation.Purge.Bucket, mutation.Purge.Key))
	case mutation.CreateBucket != nil:
		keys = append(keys, mutation.CreateBucket.Name)
	case mutation.DeleteBucket != nil:
		keys = append(keys, mutation.DeleteBucket.Name)
	}
	if movedKey, isMove := mutation.GetMovedKey(); isMove {
		keys = append(keys, makeConflictKey(mutation.DescribeAccess().Bucket, movedKey))
	}
	return keys
}

// LostCommitSurvey names the buckets of which servers hold unregistered shares of protected epochs.
type LostCommitSurvey struct {
	RestoreEpoch uint64
	Buckets      []string
	// IsComplete unblocks the buckets that no survey has named.
	IsComplete bool
}

// RevocationSurvey holds revocations of grants that servers have stored and a restored catalog lacks.
type RevocationSurvey struct {
	RestoreEpoch uint64
	Revocations  []grant.Revocation
	// IsComplete makes the other grants valid again.
	IsComplete bool
}

// LockSurvey holds the entries of a range of the lock log that servers have copied, and a restored catalog lacks.
type LockSurvey struct {
	objectlock.LogRange
	RestoreEpoch uint64
	Records      []schema.LockRecord
	// SkippedSequence is that of schema.LockLogState.
	SkippedSequence uint64
	// IsComplete means that no entry follows the range.
	IsComplete bool
}
