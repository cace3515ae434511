package recovery

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// holderSearchInterval is how long the result of a search for holders outside the placement is used.
const holderSearchInterval = time.Minute

var errOtherHolders = errcode.New(errcode.Unavailable, "the segment has shares outside the placement that the catalog names")

// HasSelectedOtherHolders reports whether err means that Holders now names other servers, which the read should try at once.
func HasSelectedOtherHolders(err error) bool {
	return err == errOtherHolders //nolint:errorlint // errors.Is compares only the code.
}

// Query waits for the answers of one group. holders have their share, and repair has not checked those of unverified.
// Both are also valid after an error.
type Query func(ctx context.Context) (holders, unverified mrlrc.ShareSet, err error)

// Search looks for the shares of one segment in the other groups of their zones, and records its choice in Holders.
type Search struct {
	Holders *Holders
	Config  *topology.Config
	Code    *mrlrc.Code
	// StartQuery asks the servers at the indexes of shares whether they hold their share.
	StartQuery func(servers []topology.ServerID, shares mrlrc.ShareSet) Query
}

// FailedRead is a fetch of all shares of which no subset is authentic.
type FailedRead struct {
	Servers []topology.ServerID
	// Bodies holds BodyLength bytes of each share that has arrived, and nil for the others.
	Bodies     [][]byte
	BodyLength int
	// Err is the error of the decoding.
	Err error
	// FetchBodies requests the same ranges of shares from servers. A body is valid only during its call of onBody.
	FetchBodies func(ctx context.Context, servers []topology.ServerID, shares mrlrc.ShareSet, onBody func(index int, body []byte))
	// Repeat makes the read again, from servers alone.
	Repeat func(servers []topology.ServerID) error
}

// groupAnswer is the result of one Query.
type groupAnswer struct {
	// servers holds the members of the group at the share indexes of holders.
	servers             []topology.ServerID
	holders, unverified mrlrc.ShareSet
	err                 error
}

// getVerifiedHolders returns the server of each share that repair has checked.
func (a groupAnswer) getVerifiedHolders() map[int]topology.ServerID {
	holders := map[int]topology.ServerID{}
	for index := range a.holders.Subtract(a.unverified).All() {
		holders[index] = a.servers[index]
	}
	return holders
}

// queryOtherGroups asks all groups at once that could hold some of missing and are not among servers, and yields their answers.
func (s *Search) queryOtherGroups(ctx context.Context, servers []topology.ServerID, missing mrlrc.ShareSet) iter.Seq[groupAnswer] {
	return func(yield func(groupAnswer) bool) {
		var queries []Query
		var queriedServers [][]topology.ServerID
		for _, group := range s.Config.Groups {
			members, shares := slices.Clone(servers), mrlrc.ShareSet{}
			for index := range missing.Intersect(s.Config.Shape.GetZoneShares(group.Zone)).All() {
				if members[index].Group != group.ID {
					members[index].Group = group.ID
					shares.Add(index)
				}
			}
			if !shares.IsEmpty() {
				queries, queriedServers = append(queries, s.StartQuery(members, shares)), append(queriedServers, members)
			}
		}
		for position, query := range queries {
			holders, unverified, err := query(ctx)
			if !yield(groupAnswer{servers: queriedServers[position], holders: holders, unverified: unverified, err: err}) {
				return
			}
		}
	}
}

// FindAuthenticShares returns nil if read.Repeat has succeeded with other holders. Otherwise it selects the next former
// holders, for which HasSelectedOtherHolders holds, and returns read.Err once none are left.
func (s *Search) FindAuthenticShares(ctx context.Context, read *FailedRead) (err error) {
	if s.tryMixedHolders(ctx, read, func(holders []topology.ServerID) bool {
		err = read.Repeat(holders)
		return err == nil || HasSelectedOtherHolders(err)
	}) {
		return err
	}
	return cmp.Or(s.selectFormerHolders(ctx, read.Servers), read.Err)
}

// FindMissingShares selects other holders for the missing shares, because a lying catalog can name a group that lacks
// them or holds unverified ones. HasSelectedOtherHolders holds for its error if the segment's servers then differ from servers.
func (s *Search) FindMissingShares(ctx context.Context, servers []topology.ServerID, missing mrlrc.ShareSet) error {
	h := s.Holders
	h.mutex.Lock()
	isRecent := h.foundHolders != nil && wait.GetMonotonicTime()-h.searchTime < holderSearchInterval
	h.mutex.Unlock()
	found := map[int]topology.ServerID{}
	if !isRecent {
		for answer := range s.queryOtherGroups(ctx, servers, missing) {
			if answer.err != nil {
				return answer.err
			}
			maps.Copy(found, answer.getVerifiedHolders())
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A search from a placement that the segment has left meanwhile has found its successor.
	if !isRecent && slices.Equal(h.servers, servers) {
		if h.searchTime = wait.GetMonotonicTime(); h.foundHolders == nil {
			h.foundHolders = map[int]topology.ServerID{}
		}
		maps.Copy(h.foundHolders, found)
		h.setServersLocked(servers)
	}
	if !slices.Equal(h.servers, servers) {
		return errOtherHolders
	}
	return nil
}
