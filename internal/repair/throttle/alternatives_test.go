package throttle

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var comparesControllers = flag.Bool("compare", false, "print the comparison of controllers")

// alternativePolicy sends fragments of 16 KiB under an additive-increase window as in LEDBAT, or at a rate without a window.
type alternativePolicy struct {
	isRateBased                 bool
	window, rate                float64
	inFlightBytes               int
	base                        time.Duration
	samples                     []time.Duration
	nextGrantAt, lastAdjustedAt time.Time
}

func (*alternativePolicy) observeRequest(time.Time, *acquireRequest) {}

func (p *alternativePolicy) tryGrant(now time.Time, _, _ int) (grant, time.Time) {
	if p.isRateBased && now.Before(p.nextGrantAt) {
		return grant{}, p.nextGrantAt
	} else if !p.isRateBased && p.inFlightBytes+minFragmentBytes > int(p.window) {
		return grant{}, now.Add(time.Second)
	}
	p.inFlightBytes += minFragmentBytes
	p.nextGrantAt = now.Add(convertSeconds(minFragmentBytes / p.rate))
	return grant{Amount: minFragmentBytes, NeedsProbe: true}, time.Time{}
}

func (p *alternativePolicy) releaseLease(now time.Time, release *releaseRequest) {
	p.inFlightBytes -= release.SentBytes
	roundTrip := time.Duration(release.RoundTripMicroseconds) * time.Microsecond
	p.base, p.samples = min(p.base, roundTrip), append(p.samples[max(0, len(p.samples)-3):], roundTrip)
	delay := slices.Min(p.samples) - p.base
	p.window = max(minFragmentBytes, p.window+(1-float64(delay)/float64(minTargetDelay))*minFragmentBytes*minFragmentBytes/p.window)
	if now.Sub(p.lastAdjustedAt) > max(roundTrip, 10*time.Millisecond) {
		if p.lastAdjustedAt = now; delay > minTargetDelay {
			p.rate = max(lowestFloorRate, 0.85*p.rate)
		} else {
			p.rate *= 1.05
		}
	}
}

func TestCompareControllers(t *testing.T) {
	if !*comparesControllers {
		t.Skip("needs -compare")
	}
	newAlternative := func(isRateBased bool) func() modelPolicy {
		return func() modelPolicy {
			return &alternativePolicy{isRateBased: isRateBased, window: initialWindow, rate: 1e6, base: time.Hour}
		}
	}
	newProportional := func() modelPolicy { return newLinkPolicy() }
	for _, controller := range []struct {
		name        string
		newPolicy   func() modelPolicy
		senderCount int
	}{
		{"Shared proportional window", newProportional, 1}, {"The same in each of 60 senders", newProportional, 60},
		{"Shared LEDBAT window", newAlternative(false), 1}, {"LEDBAT in each of 60 senders", newAlternative(false), 60},
		{"Shared rate", newAlternative(true), 1},
	} {
		row := "| " + controller.name
		for _, link := range []struct {
			rate, readerShare float64
			roundTrip         time.Duration
		}{{100, 0.1, 200 * time.Microsecond}, {300, 0.3, 200 * time.Microsecond}, {300, 0.1, wideRoundTrip}, {300, 0.3, wideRoundTrip},
			{10_000, 0.3, wideRoundTrip}} {
			healthy := newBusyModel(1, link.rate, link.roundTrip, link.readerShare, 0).runFor(time.Minute)
			model := newLinkModel(1, link.rate, link.roundTrip, link.readerShare)
			for range controller.senderCount {
				model.addSender(controller.newPolicy())
			}
			model.runFor(5 * time.Second)
			result := model.runFor(time.Minute)
			row += fmt.Sprintf(" | %.2f, %.0f%%", float64(result.readP99+wideRoundTrip)/float64(healthy.readP99+wideRoundTrip), 100*result.utilization)
		}
		fmt.Println(row + " |")
	}
}
