package wait

import "sync/atomic"

// RaiseMaximum sets maximum to value if that is larger.
func RaiseMaximum(maximum *atomic.Int64, value int64) {
	for {
		current := maximum.Load()
		if value <= current || maximum.CompareAndSwap(current, value) {
			return
		}
	}
}
