package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/test/faults/versions"
)

// startVersions gives the last client a versioned bucket.
func (w *workload) startVersions() {
	s := w.simulation
	w.versions = &versions.Workload{
		Client: w.clients[clientCount-1], Random: rand.New(rand.NewPCG(s.scenario.seed, 200)), CheckErased: s.startErasureCheck,
	}
	s.callCatalog(w.versions.CreateBucket)
}

// runVersionOperation must be called with a unit of operationPermits.
func (w *workload) runVersionOperation() {
	mayChange := len(w.simulation.config.Groups) < largeGroupCount && w.writePermits.TryAcquire(1)
	if mayChange {
		defer w.writePermits.Release(1)
	}
	purgeCount := w.versions.PurgeCount
	switch err := w.versions.RunOperation(context.Background(), mayChange); {
	case errors.Is(err, versions.ErrViolation):
		w.simulation.reportViolation(safety, "%v", err)
	case err != nil && !errors.Is(err, coset.ErrOutcomeUnknown):
		w.checkRefusal("request", versions.Bucket, err)
	case w.versions.PurgeCount > purgeCount:
		w.simulation.recordCoverage("all servers have confirmed a purge")
	}
}

// startErasureCheck returns a search of the running servers' stores.
// It finds nothing after a step, which may have brought an old disk back.
func (s *simulation) startErasureCheck() func(coset.VersionID) error {
	stepCount := s.stepCount.Load()
	return func(version coset.VersionID) error {
		for _, id := range s.config.ListServers() {
			if running := s.GetServer(id); running != nil && !s.isLiar(id) {
				for _, stored := range running.Store.ListIDs() {
					if catalog.GetTag(stored) == version && s.stepCount.Load() == stepCount {
						return fmt.Errorf("server %s stores a share of version %s", id, version)
					}
				}
			}
		}
		return nil
	}
}

// requireKeptVersions reads every kept version while the clients wait.
func (s *simulation) requireKeptVersions() {
	defer suspend(s.workload.operationPermits)()
	s.requireWithin(failoverTimeout, func() error {
		err := s.workload.versions.ReadAll(s.test.Context())
		if errors.Is(err, versions.ErrViolation) {
			s.reportViolation(safety, "%v", err)
		}
		return err
	})
}
