package health

import (
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tinmoor/coset/internal/catalog"
)

// renewalStallDuration is the time without progress from which a round counts as stalled, as in the alert CosetRenewalStalled.
const renewalStallDuration = 72 * time.Hour

// RenewalReport is the state of the renewal of shares.
type RenewalReport struct {
	// KeysRenewedAt is the start of the last complete round. No key block in use is older.
	KeysRenewedAt time.Time `json:"keys_renewed_at,omitzero"`
	// RowsRenewedAt is the same for the last round that covered all bytes of all files.
	RowsRenewedAt time.Time `json:"files_renewed_at,omitzero"`
	IsRunning     bool      `json:"running"`
	// DueSegmentCount counts the segments that still have a generation from before the running round.
	DueSegmentCount int64 `json:"due_segment_count"`
	IsStalled       bool  `json:"stalled"`
}

func newRenewalReport(status *catalog.Status) RenewalReport {
	round := &status.Renewal.Round
	report := RenewalReport{IsRunning: round.IsRunning, DueSegmentCount: status.CountDueSegments(), IsStalled: status.Renewal.IdleDuration >= renewalStallDuration}
	if round.CompletedStartTime != 0 {
		report.KeysRenewedAt = catalog.Timestamp(round.CompletedStartTime).ToTime()
	}
	if round.CompletedRowsStartTime != 0 {
		report.RowsRenewedAt = catalog.Timestamp(round.CompletedRowsStartTime).ToTime()
	}
	return report
}

// Format returns the report as one line, or "" before the first round.
func (r *RenewalReport) Format(now time.Time) (text string) {
	if !r.KeysRenewedAt.IsZero() {
		text = "all keys renewed " + humanize.RelTime(r.KeysRenewedAt, now, "ago", "from now")
	}
	if !r.RowsRenewedAt.IsZero() {
		text += ", all files " + humanize.RelTime(r.RowsRenewedAt, now, "ago", "from now")
	}
	if r.IsRunning && text != "" {
		text += "; "
	}
	if r.IsRunning {
		text += FormatCount(r.DueSegmentCount, "segment", "segments") + " left in the running round"
	}
	return text
}
