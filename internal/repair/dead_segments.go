package repair

import (
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// visitItemsLocked calls visit for each item among ids of each current job of which this server is a target.
func (p *Participant) visitItemsLocked(ids []segment.ID, visit func(*attempt, segment.ID)) {
	isSelected := make(map[segment.ID]bool, len(ids))
	for _, id := range ids {
		isSelected[id] = true
	}
	for _, a := range p.attempts {
		if !a.isTarget {
			continue
		}
		for _, item := range a.items {
			if isSelected[item.ID] {
				visit(a, item.ID)
			}
		}
	}
}

// ObserveDeadSegments keeps each current job from storing ids. A job that is storing already erases them at its end.
func (p *Participant) ObserveDeadSegments(ids []segment.ID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.visitItemsLocked(ids, func(a *attempt, id segment.ID) {
		if a.deadSegments == nil {
			a.deadSegments = map[segment.ID]bool{}
		}
		a.deadSegments[id] = true
	})
}

// CheckNoJob returns an error while a job may still store a share of one of ids.
func (p *Participant) CheckNoJob(ids []segment.ID) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.visitItemsLocked(ids, func(a *attempt, id segment.ID) {
		if a.isStoring || !a.deadSegments[id] {
			err = errcode.New(errcode.Unavailable, "repair job %s still rebuilds one of the segments", a.id)
		}
	})
	return err
}

// startStoring returns the items that the attempt must not store.
func (a *attempt) startStoring() (isDead map[segment.ID]bool) {
	a.participant.mutex.Lock()
	defer a.participant.mutex.Unlock()
	a.isStoring = true
	return maps.Clone(a.deadSegments)
}

// eraseDeadSegments is called once the attempt has ended.
func (a *attempt) eraseDeadSegments() {
	if !a.isStoring || len(a.deadSegments) == 0 {
		return
	}
	if err := a.participant.options.Store.Delete(slices.Collect(maps.Keys(a.deadSegments))...); err != nil {
		a.participant.options.Logger.Warn("erase the rebuilt shares of dead segments", "job", a.id.String(), "error", err)
	}
}
