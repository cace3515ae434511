// Package knownbug marks the check of an open bug as expected to fail.
package knownbug

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

// ExpectFailure fails t unless an assertion of check fails. check asserts the right behavior. The set-up belongs outside it,
// so that a broken set-up fails t. The name of t starts with TestKnownBug, and the known issues in README.md cite it.
func ExpectFailure(t *testing.T, check func(assert.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	if check(&recorder); len(recorder.messages) == 0 {
		t.Fatal("the bug no longer shows; make this an ordinary test, and remove it from the known issues in README.md")
	}
	t.Logf("failed as expected: %s", recorder.messages)
}
