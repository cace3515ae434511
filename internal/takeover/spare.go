package takeover

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// FileName is the file in a spare's data directory that holds its takeover.
const FileName = "takeover"

// spare is a machine that has no takeover yet. It only opens connections.
type spare struct {
	*Options
	id       topology.ServerID
	registry *registry
	outages  outageTracker
	// rivals holds when this spare first found that another had claimed the slot assigned to it.
	rivals map[topology.ServerID]time.Time

	// mutex guards assignedSlot, which is that of the leader's last reply, and problem.
	mutex        sync.Mutex
	assignedSlot *uint8
	problem      string
	assignments  chan struct{}
}

// WaitForTakeover returns nil once options.Credentials, which are a spare's, have a takeover: the stored one, or that of a slot
// that has become overdue. Otherwise it returns when ctx ends.
func WaitForTakeover(ctx context.Context, options Options) error {
	var stored identity.Takeover
	if options.loadFile(FileName, &stored); options.Credentials.SetTakeover(&stored) == nil {
		return nil
	}
	if err := options.FS.MkdirAll(options.DataDirectory, 0o700); err != nil {
		return err
	}
	s := &spare{
		Options: &options, id: options.Credentials.GetSelf().GetMachine(), registry: openRegistry(&options),
		rivals: map[topology.ServerID]time.Time{}, assignments: make(chan struct{}, 1),
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { trackOutages(ctx, s.Options, &s.outages) })
	tasks.Go(func() { s.sendReports(ctx) })
	options.Logger.Info("the spare waits for a slot")
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.assignments:
		}
		s.mutex.Lock()
		slot := s.assignedSlot
		s.mutex.Unlock()
		if slot == nil {
			continue
		}
		err := s.takeOverSlot(ctx, *slot)
		if err == nil {
			options.Logger.Info("the spare has taken over a slot", "slot", *slot)
			return nil
		}
		s.recordProblem(err)
	}
}

func (s *spare) recordProblem(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.problem == "" {
		s.Logger.Warn("the spare cannot take over a slot yet", "error", err)
	}
	s.problem = err.Error()
}

func (s *spare) sendReports(ctx context.Context) {
	for isDone := false; !isDone; isDone = wait.Sleep(ctx, getInterval(s.Options)) != nil {
		s.Catalog.PrefetchMap()
		s.mutex.Lock()
		report := catalog.StandbyReport{Problem: s.problem}
		s.mutex.Unlock()
		claims := selectClaimsOf(s.registry.addClaims(nil), s.id)
		if len(claims) > 1 {
			continue // To the catalog the spare is down, so that another takes the slot.
		} else if len(claims) == 1 {
			report.ClaimedSlot = &claims[0].Slot
		}
		if update := sendReport(ctx, s.Options, &s.outages, report); update != nil {
			s.mutex.Lock()
			if s.assignedSlot = update.AssignedSlot; s.assignedSlot == nil {
				s.problem = ""
			}
			s.mutex.Unlock()
			wait.SendSignal(s.assignments)
		}
	}
}

// takeOverSlot signs its claim, which is permanent, only once the signers and the registry have shown that they are ready.
func (s *spare) takeOverSlot(ctx context.Context, slot uint8) error {
	config := s.Credentials.GetConfig()
	if int(slot) >= config.Shape.GroupSize {
		return errcode.New(errcode.Invalid, "the catalog has assigned slot %d, which does not exist", slot)
	}
	if _, err := collectSignatures(ctx, s.Options, config, &signRequest{Slot: slot}); err != nil {
		return err
	}
	// This disk may have lost an earlier claim.
	claims, err := s.registry.runRound(ctx, s.id, nil)
	switch {
	case err != nil:
		return err
	case len(claims) > 1:
		return newConflictError(s.id)
	case len(claims) == 1 && claims[0].Slot != slot:
		return errcode.New(errcode.Precondition, "spare %s has claimed slot %d, and so cannot take slot %d", s.id, claims[0].Slot, slot)
	case len(claims) == 0:
		if err := s.confirmAssignment(ctx, config, slot); err != nil {
			return err
		}
	}
	claim := s.Credentials.SignSpareClaim(slot)
	if err := claim.Verify(config); err != nil {
		return err
	}
	if _, err := s.registry.storeClaims(ctx, []identity.SpareClaim{claim}); err != nil {
		return err
	}
	_, err = completeTakeover(ctx, s.Options, config, &claim)
	return err
}

// confirmAssignment keeps two spares from being bound to one slot. The leader forgets an assignment in an election, and when the
// spare's reports are late. So a spare whose takeover may still be in progress gets a grace period to finish it.
func (s *spare) confirmAssignment(ctx context.Context, config *topology.Config, slot uint8) error {
	clusterMap := s.Catalog.GetCachedMap()
	for _, claim := range s.registry.addClaims(nil) {
		if claim.Spare.Group != s.id.Group || claim.Slot != slot || config.FindSpare(claim.Spare) == nil || clusterMap.FindSpare(claim.Spare) != nil {
			continue
		}
		if s.rivals[claim.Spare].IsZero() {
			s.rivals[claim.Spare] = time.Now()
		}
		if time.Since(s.rivals[claim.Spare]) < config.Timing.GracePeriod {
			return errcode.New(errcode.Unavailable, "spare %s has claimed slot %d too, and may still take it", claim.Spare, slot)
		}
	}
	if update := sendReport(ctx, s.Options, &s.outages, catalog.StandbyReport{}); update == nil || update.AssignedSlot == nil || *update.AssignedSlot != slot {
		return errcode.New(errcode.Unavailable, "the catalog has not confirmed slot %d for spare %s", slot, s.id)
	}
	return nil
}

// completeTakeover collects signatures of claim that are valid under config, stores the takeover, and presents it from then on.
func completeTakeover(ctx context.Context, options *Options, config *topology.Config, claim *identity.SpareClaim) (*identity.Takeover, error) {
	signatures, err := collectSignatures(ctx, options, config, &signRequest{Slot: claim.Slot, Claim: claim})
	if err != nil {
		return nil, err
	}
	takeover := &identity.Takeover{Claim: *claim, Signatures: signatures}
	if err := options.storeFile(FileName, takeover); err != nil {
		return nil, err
	}
	return takeover, options.Credentials.SetTakeover(takeover)
}
