package membership

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

const (
	// An estimate needs minEstimateWindow of progress, and uses at most the last maxEstimateWindow.
	minEstimateWindow = 4 * time.Second
	maxEstimateWindow = 2 * time.Minute
	// maxRateRatio is the largest ratio between the rates of the window's two halves that counts as steady.
	maxRateRatio = 1.5
)

type progressSample struct {
	time         time.Time
	rebuiltBytes int64
}

// timeEstimator predicts the end of a group's repair.
type timeEstimator struct{ samples []progressSample }

// recordProgress returns the time left, or 0 unless the rate is steady. A rebuild starts with connections and small
// jobs, whose rate would predict hours for the work of seconds.
func (e *timeEstimator) recordProgress(progress *catalog.RepairProgress, now time.Time) time.Duration {
	isWaiting := len(e.samples) == 1 && e.samples[0].rebuiltBytes == progress.RebuiltBytes
	if isWaiting || progress.RemainingBytes == 0 || progress.StallReason != "" {
		e.samples = nil
	}
	e.samples = append(e.samples, progressSample{now, progress.RebuiltBytes})
	for now.Sub(e.samples[0].time) > maxEstimateWindow {
		e.samples = e.samples[1:]
	}
	if !progress.IsSurveyComplete {
		return 0
	}
	// Each shorter window leaves out more of a ramp, or of the time before a change of rate.
	for window := e.samples; now.Sub(window[0].time) >= minEstimateWindow; window = window[max(1, len(window)/4):] {
		first, middle, last := window[0], window[len(window)/2], window[len(window)-1]
		early, late := computeRate(first, middle), computeRate(middle, last)
		if min(early, late) > 0 && max(early, late) <= maxRateRatio*min(early, late) {
			return time.Duration(min(float64(progress.RemainingBytes)/computeRate(first, last), 1e9) * float64(time.Second))
		}
	}
	return 0
}

func computeRate(from, to progressSample) float64 {
	return float64(to.rebuiltBytes-from.rebuiltBytes) / max(to.time.Sub(from.time).Seconds(), 1e-3)
}
