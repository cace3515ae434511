package objectlock

import (
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

// The limits of a DefaultRetention, which are those of S3.
const (
	MaxYearCount = 100
	MaxDayCount  = 36500
)

// DefaultRetention gives a Retention to each new version of a bucket whose write names none. The zero value gives none.
type DefaultRetention struct {
	Mode Mode `cbor:"1,keyasint,omitempty"`
	// Exactly one of DayCount and YearCount is positive.
	DayCount  int `cbor:"2,keyasint,omitempty"`
	YearCount int `cbor:"3,keyasint,omitempty"`
}

// Validate returns errcode.ErrInvalid unless d is zero or within the limits.
func (d DefaultRetention) Validate() error {
	hasDays := d.YearCount == 0 && d.DayCount >= 1 && d.DayCount <= MaxDayCount
	hasYears := d.DayCount == 0 && d.YearCount >= 1 && d.YearCount <= MaxYearCount
	if d != (DefaultRetention{}) && (d.Mode != Compliance && d.Mode != Governance || !hasDays && !hasYears) {
		return errcode.New(errcode.Invalid, "the default retention has mode %s, %d days and %d years; expected compliance or governance, "+
			"and either 1 to %d days or 1 to %d years", d.Mode, d.DayCount, d.YearCount, MaxDayCount, MaxYearCount)
	}
	return nil
}

// ComputeRetention returns the retention of a version that is written at now. It rounds up to a second, because now may be slightly early.
func (d DefaultRetention) ComputeRetention(now Time) Retention {
	if d.Mode == 0 {
		return Retention{}
	}
	until := now.ToTime().AddDate(d.YearCount, 0, d.DayCount).Truncate(time.Second).Add(time.Second)
	return Retention{Mode: d.Mode, Until: min(NewTime(until), MaxTime)}
}

// String describes the setting for the command line and the audit log.
func (d DefaultRetention) String() string {
	switch {
	case d.Mode == 0:
		return "none"
	case d.YearCount > 0:
		return fmt.Sprintf("%s:%dy", d.Mode, d.YearCount)
	default:
		return fmt.Sprintf("%s:%dd", d.Mode, d.DayCount)
	}
}
