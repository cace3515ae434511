package maintenance

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	registrationCheckInterval = time.Second
	// maxUnconfirmedCount bounds the memory of the checks. Sweeps find the shares beyond it.
	maxUnconfirmedCount = 1 << 18
)

// registrationCheck is the state of a share that is not known to be registered.
type registrationCheck struct {
	// since is when the share was stored, or when the catalog first said that it is unknown.
	since     time.Time
	isUnknown bool
}

// unconfirmedShares holds the new shares that no probe has named. The group's survey probes each new segment within
// seconds, so a successful write costs the catalog no classification.
type unconfirmedShares struct {
	mutex  sync.Mutex
	checks map[segment.ID]registrationCheck
}

// addShares starts the checks of ids. With isRenewal it also restarts those that have begun.
func (u *unconfirmedShares) addShares(ids []segment.ID, isRenewal bool, now time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, id := range ids {
		if _, exists := u.checks[id]; exists && isRenewal || !exists && len(u.checks) < maxUnconfirmedCount {
			u.checks[id] = registrationCheck{since: now}
		}
	}
}

func (u *unconfirmedShares) removeShares(ids []segment.ID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, id := range ids {
		delete(u.checks, id)
	}
}

func (u *unconfirmedShares) listDue(delay time.Duration, now time.Time) (ids []segment.ID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for id, check := range u.checks {
		if now.Sub(check.since) >= delay {
			ids = append(ids, id)
		}
	}
	return ids
}

// recordAnswer ends the checks of the asked shares that have a statement. It returns those that are unknown for the second time.
func (u *unconfirmedShares) recordAnswer(asked, unknown []segment.ID, now time.Time) (abandoned []segment.ID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, id := range unknown {
		if u.checks[id].isUnknown {
			abandoned = append(abandoned, id)
		}
	}
	for _, id := range asked {
		delete(u.checks, id)
	}
	for _, id := range unknown {
		u.checks[id] = registrationCheck{now, true}
	}
	return abandoned
}

// forgetAnswers gives every writer the time for its commit again, because an outage of the catalog has delayed it too.
func (u *unconfirmedShares) forgetAnswers() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for id, check := range u.checks {
		u.checks[id] = registrationCheck{since: check.since}
	}
}

// runRegistrationChecks erases the complete shares of attempts that their writers have left, until ctx ends. It asks
// the catalog at half the abandon timeout and again at its end, and then has the catalog exclude the registration.
func (c *Collector) runRegistrationChecks(ctx context.Context) {
	for wait.Sleep(ctx, registrationCheckInterval) == nil {
		c.unconfirmed.addShares(c.store.TakeNewIDs(), true, time.Now())
		due := c.unconfirmed.listDue(c.credentials.GetConfig().Timing.GetAbandonTimeout()/2, time.Now())
		for ids := range slices.Chunk(due, catalog.MaxAbandonCount) {
			if err := c.checkRegistrations(ctx, ids); err != nil {
				c.logger.Debug("check the registration of new shares", "error", err)
				c.unconfirmed.forgetAnswers()
				break
			}
		}
	}
}

func (c *Collector) checkRegistrations(ctx context.Context, ids []segment.ID) error {
	unknown, err := c.collectShares(ctx, ids)
	if err != nil {
		return err
	}
	abandoned := c.unconfirmed.recordAnswer(ids, unknown, time.Now())
	var request catalog.AbandonRequest
	for _, id := range abandoned {
		if info, isStored := c.store.Stat(id); isStored {
			request.Descriptors = append(request.Descriptors, info.Descriptor)
		}
	}
	if len(request.Descriptors) == 0 {
		return nil
	}
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := c.catalog.AbandonSegments(callContext, request); err != nil {
		return err
	}
	// The request has no effect on a segment that was registered meanwhile, so only the statement decides.
	if _, err := c.collectShares(ctx, abandoned); err != nil {
		return err
	}
	c.unconfirmed.removeShares(abandoned)
	return nil
}
