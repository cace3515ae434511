package catalogclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// polledVoterCount lets a watch go on while one of its voters is silent or lies.
	polledVoterCount = agreeingVoterCount + 1
	// maxFollowerLag is how long a watch waits for a second follower after the first has answered.
	maxFollowerLag = 400 * time.Millisecond
	// failedPollDelay limits the rate of a watch whose polls fail.
	failedPollDelay = 500 * time.Millisecond
	// A watch for which the voters have no room pauses for 1 to 3 times minRefusedPollDelay.
	minRefusedPollDelay = changelog.MaxWait / 4
	// minBusyPollDelay replaces it if their cores are saturated too. 100,000 watches then send each voter under 1,000 requests per second.
	minBusyPollDelay = changelog.MaxWait
)

// ListChanges returns a page on which two voters agree. Unless it is truncated, it has every change from before the call.
func (c *Client) ListChanges(ctx context.Context, request changelog.Request) (*changelog.Page, error) {
	return queryVoters(ctx, c, changelog.ListEndpoint, &request, func(pages []*changelog.Page) *changelog.Page {
		if equal := findEqualValue(pages); equal != nil || len(pages) == agreeingVoterCount {
			return equal
		}
		// Of three answers two are honest, so the furthest agreement is at least theirs.
		return findAgreedChanges(pages)
	})
}

// AwaitChanges waits for a page that is not empty, or for about changelog.MaxWait. The leader gets no request. It returns nil if
// the followers do not decide, or report a gap or a refusal; ListChanges then does. If they have no room for the watch,
// it returns an empty page after a pause.
func (c *Client) AwaitChanges(ctx context.Context, request changelog.Request) *changelog.Page {
	pollContext, cancel := context.WithTimeout(c.startQuery(ctx), changelog.MaxWait+attemptTimeout/2)
	defer cancel()
	voters, startTime := c.selectPolledVoters(), time.Now()
	answers := make(chan pollAnswer, len(voters))
	for _, voter := range voters {
		go func() { answers <- c.pollVoter(pollContext, voter, &changelog.AwaitRequest{Request: request}) }()
	}
	var pages []*changelog.Page
	overloadedCount := 0
	minPause := minBusyPollDelay
	for range voters {
		answer := <-answers
		if answer.isOverloaded {
			overloadedCount++
			minPause = min(minPause, answer.minPause)
		}
		// One such refusal may be a lie that hides a gap.
		if overloadedCount == agreeingVoterCount {
			cancel()
			return pauseWatch(ctx, *request.After, minPause)
		}
		page := answer.page
		if page == nil || page.Next.Sequence < request.After.Sequence && !page.HasGap {
			continue
		}
		if pages = append(pages, page); len(pages) == 1 {
			defer time.AfterFunc(maxFollowerLag, cancel).Stop()
		}
		isIdle := time.Since(startTime) > changelog.MaxWait/2 && !slices.ContainsFunc(pages, func(page *changelog.Page) bool { return !page.IsEmpty() })
		if agreed := findAgreedChanges(pages); agreed != nil && !agreed.HasGap && (isIdle || !agreed.IsEmpty()) {
			return agreed
		}
	}
	_ = wait.Sleep(ctx, failedPollDelay-time.Since(startTime))
	return nil
}

// selectPolledVoters prefers responsive followers in different groups.
func (c *Client) selectPolledVoters() []topology.ServerID {
	var selected, others []topology.ServerID
	for _, voter := range c.moveLeaderToEnd(c.listVoters()) {
		leader := c.leader.Load()
		if leader != nil && *leader == voter || c.isSuspect(voter, c.transport.GetLoad(voter)) ||
			slices.ContainsFunc(selected, func(other topology.ServerID) bool { return other.Group == voter.Group }) {
			others = append(others, voter)
		} else {
			selected = append(selected, voter)
		}
	}
	selected = append(selected, others...)
	return selected[:min(len(selected), polledVoterCount)]
}

// pauseWatch returns a page without changes after a random delay, or nil if ctx ends first.
func pauseWatch(ctx context.Context, cursor changelog.Cursor, minPause time.Duration) *changelog.Page {
	if wait.Sleep(ctx, minPause+rand.N(2*minPause)) != nil {
		return nil
	}
	return &changelog.Page{Next: cursor}
}

// pollAnswer has no page after any failure.
type pollAnswer struct {
	page         *changelog.Page
	isOverloaded bool
	// minPause is set if isOverloaded is.
	minPause time.Duration
}

func (c *Client) pollVoter(ctx context.Context, voter topology.ServerID, request *changelog.AwaitRequest) pollAnswer {
	reply, err := newCall(c, changelog.AwaitEndpoint, request, toAnyVoter).sendRequest(ctx, ctx, voter, request)
	if changelog.IsBusyVoterError(err) {
		return pollAnswer{isOverloaded: true, minPause: minBusyPollDelay}
	}
	if err != nil {
		return pollAnswer{isOverloaded: errcode.GetCode(err) == errcode.Overloaded, minPause: minRefusedPollDelay}
	}
	c.observeMapVersion(reply.MapVersion)
	c.storeLeader(reply.Leader)
	return pollAnswer{page: reply.Value}
}

// findAgreedChanges returns the furthest page that another of pages continues, or nil.
func findAgreedChanges(pages []*changelog.Page) *changelog.Page {
	pages = slices.SortedFunc(slices.Values(pages), func(a, b *changelog.Page) int { return cmp.Compare(b.Next.Sequence, a.Next.Sequence) })
	return findAgreedPair(pages, func(further, nearer *changelog.Page) *changelog.Page {
		count := slices.IndexFunc(further.Changes, func(change changelog.Change) bool { return change.Sequence > nearer.Next.Sequence })
		if count < 0 {
			count = len(further.Changes)
		}
		if further.Next.Origin != nearer.Next.Origin || further.HasGap != nearer.HasGap || !slices.Equal(further.Changes[:count], nearer.Changes) {
			return nil
		}
		// A voter could otherwise pass off a truncated page of an honest one as the end of the log.
		agreed := *nearer
		agreed.IsTruncated = nearer.IsTruncated || further.IsTruncated
		return &agreed
	})
}
