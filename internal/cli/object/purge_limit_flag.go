package object

import (
	"errors"
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/cli/base"
)

// purgeLimitFlag is a fixed time in the past, so that a repeated command ignores no purge that follows its first run.
type purgeLimitFlag time.Time

func (f *purgeLimitFlag) String() string { return "" }

func (f *purgeLimitFlag) Type() string { return "time" }

func (f *purgeLimitFlag) Set(text string) error {
	const advice = "pass the time that the refusal of sync names"
	var limit base.PastTime
	switch now := time.Now(); {
	case new(base.PositiveDuration).Set(text) == nil:
		return errors.New("with an age, a repeated command would also ignore later purges; " + advice)
	case limit.Set(text) != nil:
		return errors.New("expected a date such as 2027-01-31, or 2027-01-31T14:00:00Z; without a zone, UTC")
	case time.Time(limit).After(now):
		return fmt.Errorf("it is after this machine's time %s, so it would also ignore later purges; %s", now.UTC().Format(time.RFC3339), advice)
	}
	*f = purgeLimitFlag(limit)
	return nil
}
