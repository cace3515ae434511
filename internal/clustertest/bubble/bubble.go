// Package bubble starts synctest bubbles that also work under the race detector. It imports none of the product.
package bubble

import (
	"testing"
	"testing/synctest"
)

// Test replaces synctest.Test for a test in which many goroutines use timers.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer limitThreads()()
	synctest.Test(t, test)
}
