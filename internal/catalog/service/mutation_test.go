package service_test

import (
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/errcode"
)

// logBuffer collects the logs of all servers.
type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

func TestErrorAndLogOfAFailedMutationShareARequestID(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		const key = "patient-4711.bam"
		c := startCluster(t, 5, nil)
		c.commitKey(key, 1)
		_, commitErr := c.admin.Commit(c.ctx, catalog.CommitRequest{Key: key, Head: c.newSegment(2), Condition: catalog.Condition{IfNoneMatch: true}})
		require.ErrorIs(t, commitErr, errcode.ErrPrecondition)
		bucketErr := c.admin.CreateBucket(c.ctx, testBucket, false)
		require.ErrorIs(t, bucketErr, errcode.ErrExists)

		for outcome, err := range map[string]error{"precondition": commitErr, "exists": bucketErr} {
			match := regexp.MustCompile(`\(request ID ([0-9a-f]{32})\)$`).FindStringSubmatch(err.Error())
			require.NotNil(t, match, err)
			require.Contains(t, c.log.String(), "request_id="+match[1]+" caller=client/admin outcome="+outcome)
		}
		require.NotContains(t, c.log.String(), key)
	})
}
