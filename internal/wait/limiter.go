package wait

import (
	"context"
	"sync"
	"time"
)

// rateCheckInterval is the longest time for which a Limiter sleeps without reading its rate again.
const rateCheckInterval = 500 * time.Millisecond

// Limiter spaces work so that its cost stays within a rate that may change during a wait.
// It saves up no credit, so idle time allows no burst. The zero value is ready for use.
type Limiter struct {
	initialize sync.Once
	// turn is held by the one caller that sleeps. It guards the fields below.
	turn chan struct{}
	// deficit is the cost that the rate had not covered at updatedAt.
	deficit   float64
	updatedAt time.Time
}

// Admit waits until the rate has covered the earlier costs, and then adds cost, which delays only later callers.
// getRate returns cost units per second, or 0 for no limit. Callers take turns in order.
func (l *Limiter) Admit(ctx context.Context, cost float64, getRate func() float64) error {
	l.initialize.Do(func() { l.turn = make(chan struct{}, 1) })
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		rate, now := getRate(), time.Now()
		if rate <= 0 {
			l.deficit = 0
			return nil
		}
		l.deficit, l.updatedAt = max(0, l.deficit-now.Sub(l.updatedAt).Seconds()*rate), now
		// A sleep has a resolution of 1 ns.
		if l.deficit <= rate*time.Nanosecond.Seconds() {
			l.deficit = cost
			return nil
		}
		if err := Sleep(ctx, time.Duration(min(l.deficit/rate, rateCheckInterval.Seconds())*float64(time.Second))); err != nil {
			return err
		}
	}
}
