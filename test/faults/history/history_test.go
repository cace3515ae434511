package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckSequentialHistories(t *testing.T) {
	put := func(value Value, outcome Outcome) Event { return Event{IsChange: true, Value: value, Outcome: outcome} }
	read := func(value Value) Event { return Event{Value: value} }
	swap := func(expected, value Value, outcome Outcome) Event {
		return Event{IsChange: true, Value: value, Condition: IfEqual, Expected: expected, Outcome: outcome}
	}
	remove := func(outcome Outcome) Event {
		return Event{IsChange: true, Value: Absent, Condition: IfPresent, Outcome: outcome}
	}
	for name, test := range map[string]struct {
		events  []Event
		isLegal bool
	}{
		"latest value":            {[]Event{read(Absent), put(1, Succeeded), read(1), remove(Succeeded), remove(Mismatched)}, true},
		"unknown write, late":     {[]Event{put(1, Unknown), put(2, Succeeded), read(2), read(1)}, false},
		"unknown write, delayed":  {[]Event{put(1, Unknown), read(Absent), read(1)}, true},
		"unknown delete, late":    {[]Event{remove(Unknown), put(2, Succeeded), read(Absent)}, false},
		"unknown delete, delayed": {[]Event{put(2, Succeeded), remove(Unknown), read(2), read(Absent)}, true},
		"unknown write, never":    {[]Event{put(1, Unknown), read(Absent)}, true},
		"conditions":              {[]Event{swap(Absent, 1, Succeeded), swap(Absent, 2, Mismatched), swap(1, 3, Succeeded)}, true},
		"older value":             {[]Event{put(1, Succeeded), put(2, Succeeded), read(1)}, false},
		"lost write":              {[]Event{put(1, Succeeded), read(Absent)}, false},
		"refused write is read":   {[]Event{read(1)}, false},
		"unknown write, twice":    {[]Event{put(1, Unknown), read(1), put(2, Succeeded), read(1)}, false},
		"deleted value returns":   {[]Event{put(1, Succeeded), remove(Succeeded), read(1)}, false},
		"false mismatch":          {[]Event{put(1, Succeeded), swap(1, 2, Mismatched)}, false},
		"condition ignored":       {[]Event{put(1, Succeeded), swap(5, 2, Succeeded)}, false},
		"delete of absent value":  {[]Event{remove(Succeeded)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			history := New()
			for _, event := range test.events {
				time.Sleep(time.Microsecond)
				history.Record("key", 0, time.Now(), event)
			}
			if err := history.Check(t.TempDir()); test.isLegal {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrViolation)
			}
		})
	}
}
