package base

import (
	"errors"
	"time"
)

const PastTimeUsage = "an age such as 24h or 30d, a date such as 2027-01-31, or 2027-01-31T14:00:00Z; without a zone, UTC"

// VersionTimeLayout is RFC 3339 with nanoseconds. A time that is rounded down would select the previous version in --as-of.
const VersionTimeLayout = "2006-01-02T15:04:05.000000000Z07:00"

// PastTime is a flag value that is an age or a point in time.
type PastTime time.Time

func (p *PastTime) String() string { return "" }

func (p *PastTime) Type() string { return "time" }

func (p *PastTime) Set(text string) error {
	var age PositiveDuration
	if age.Set(text) == nil {
		*p = PastTime(time.Now().Add(-time.Duration(age)))
		return nil
	}
	parsed, isValid := ParseTime(text)
	if *p = PastTime(parsed); !isValid {
		return errors.New("expected " + PastTimeUsage)
	}
	return nil
}

// ParseTime accepts a date or a time from 1970 to 2199. Without a zone it is UTC.
func ParseTime(text string) (_ time.Time, isValid bool) {
	for _, layout := range []string{time.RFC3339, time.DateOnly, time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04"} {
		if parsed, err := time.Parse(layout, text); err == nil && parsed.After(time.Unix(0, 0)) && parsed.Year() < 2200 {
			return parsed, true
		}
	}
	return time.Time{}, false
}
