package throttle

import ("time";"os";"strings";"strconv";"math")

var Knob = func() map[string]float64 {
	k := map[string]float64{"beta": 0.75, "dur": 300, "busy": 0.75, "search": 2, "period": 6, "log": 0, "dial": 3000, "gain": 1.5, "div": 10}
	for _, kv := range strings.Split(os.Getenv("KNOB"), ",") { if n, x, ok := strings.Cut(kv, "="); ok { k[n], _ = strconv.ParseFloat(x, 64) } }
	return k
}()

const rateHoldCount = 3

// headroom keeps repair below the rate at which a link saturates.
type headroom struct {
	// saturatedAt is the first time since the last drain at which the link had a queue, or zero.
	saturatedAt, intervalStart time.Time
	intervalBytes, total float64
	// peakRates holds the highest rates since the last drain and before it.
	peakRate, previousPeakRate float64
}

func (h *headroom) observeDrain(now time.Time) {
	if !h.saturatedAt.IsZero() && now.Sub(h.saturatedAt).Seconds() > Knob["period"] {
		*h = headroom{previousPeakRate: h.peakRate}
	}
}

func (h *headroom) observeQueue(now time.Time) {
	if h.saturatedAt.IsZero() {
		h.saturatedAt = now
	}
}

func (h *headroom) observeDelivery(now time.Time, byteCount int, holdTime time.Duration) {
	h.intervalBytes += float64(byteCount)
	if elapsed := now.Sub(h.intervalStart); elapsed >= rateHoldCount*holdTime {
		h.peakRate, h.intervalBytes, h.intervalStart = max(h.peakRate, h.intervalBytes/elapsed.Seconds()), 0, now
	}
}

func (h *headroom) getMaxRate(now time.Time, needsHeadroom bool) float64 {
	peak := max(h.peakRate, h.previousPeakRate)
	if peak == 0 { return math.Inf(1) }
	if !needsHeadroom || h.saturatedAt.IsZero() || now.Sub(h.saturatedAt).Seconds()*1000 < Knob["dur"] {
		return Knob["search"] * max(peak, 1e6)
	}
	return Knob["beta"] * peak
}
