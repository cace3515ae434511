package repair

import (
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// visitItemsLocked calls visit for each item among ids of each current job.
func (p *Participant) visitItemsLocked(ids []segment.ID, visit func(*attempt, segment.ID)) {
	isSelected := make(map[segment.ID]bool, len(ids))
	for _, id := range ids {
		isSelected[id] = true
	}
	for _, a := range p.attempts {
		for _, item := range a.items {
			if isSelected[item.ID] {
				visit(a, item.ID)
			}
		}
	}
}

// ObserveDeadSegments makes each current job, at its end, erase what it has stored of ids.
func (p *Participant) ObserveDeadSegments(ids []segment.ID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.visitItemsLocked(ids, func(a *attempt, id segment.ID) { a.deadSegments = append(a.deadSegments, id) })
}

// CheckNoJob returns an error while a job names one of ids, because it may hold or store a share of that segment.
func (p *Participant) CheckNoJob(ids []segment.ID) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.visitItemsLocked(ids, func(a *attempt, _ segment.ID) {
		err = errcode.New(errcode.Unavailable, "repair job %s still works on one of the segments", a.id)
	})
	return err
}

// eraseDeadSegments is called once the attempt has ended.
func (a *attempt) eraseDeadSegments() {
	if !a.isTarget || len(a.deadSegments) == 0 {
		return
	}
	if err := a.participant.options.Store.Delete(a.deadSegments...); err != nil {
		a.participant.options.Logger.Warn("erase the rebuilt shares of dead segments", "job", a.id.String(), "error", err)
	}
}
