package throttle

import (
	"sync/atomic"
	"time"
)

var (
	resourceNames = [resourceCount]string{Host: "host", Link: "link", Setting: "setting"}
	kindNames     = [kindCount]string{Compute: "compute", Disk: "disk", Dial: "dial", Send: "send", Calls: "calls"}
)

// stepTimes holds nanoseconds, summed over all steps.
type stepTimes struct {
	waiting [resourceCount]atomic.Int64
	running [kindCount]atomic.Int64
}

// recordPermit adds the waits of permit, and makes its Finish add the duration of the step.
func (s *stepTimes) recordPermit(kind Kind, permit *Permit) {
	for resource, duration := range permit.Waits {
		s.waiting[resource].Add(int64(duration))
	}
	start, finish := time.Now(), permit.Finish
	permit.Finish = func(err error) {
		s.running[kind].Add(int64(time.Since(start)))
		finish(err)
	}
}

// GetStepTimes returns the total time that steps have waited for each limit, and have then run, by their kind.
// The time of a disk step includes the disk's queue, and that of a send lasts until its acknowledgement.
func (t *Throttle) GetStepTimes() (waiting, running map[string]time.Duration) {
	waiting, running = map[string]time.Duration{}, map[string]time.Duration{}
	for _, resource := range []Resource{Host, Link, Setting} {
		waiting[resourceNames[resource]] = time.Duration(t.times.waiting[resource].Load())
	}
	for kind, name := range kindNames {
		running[name] = time.Duration(t.times.running[kind].Load())
	}
	return waiting, running
}
