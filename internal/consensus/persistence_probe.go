package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/wait"
)

const persistencePollInterval = 5 * time.Millisecond

// ListUnconfirmedVoters proposes command, which must change nothing, and returns the voters that have not stored it after timeout.
// A voter whose disk blocks still answers heartbeats. The call does not wait for the voters that are already unresponsive.
func (h *Host) ListUnconfirmedVoters(ctx context.Context, command []byte, timeout time.Duration) (unconfirmed []quorum.MemberID, err error) {
	n, err := h.getNode()
	if err != nil {
		return nil, err
	}
	probeContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	index := n.getStatus().AppliedIndex + 1
	if _, err := h.Propose(probeContext, command); err == nil {
		index = n.getStatus().AppliedIndex
	}
	for isPending := true; isPending && err == nil; {
		err = n.withLock(func() error {
			membership := n.log.Applied.Membership
			unconfirmed = slices.DeleteFunc(membership.ListMembers(), func(member quorum.MemberID) bool {
				progress, _ := n.getProgressLocked(member)
				return !membership.HasVoter(member) || progress.Match >= index
			})
			isPending = slices.Contains(unconfirmed, n.identity.Member) || slices.ContainsFunc(n.listProgressLocked(), func(progress Progress) bool {
				return progress.IsResponsive && slices.Contains(unconfirmed, progress.Member)
			})
			return n.checkLeaderLocked()
		})
		if isPending = isPending && probeContext.Err() == nil; isPending {
			_ = wait.Sleep(probeContext, persistencePollInterval) // One more poll follows the timeout.
		}
	}
	return unconfirmed, err
}
