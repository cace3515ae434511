package durability

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
)

// Each repetition must either be refused, or store a version that outlasts the lock of the withdrawn one.
func TestWithdrawnVersionAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{}, func(f *fixture) {
		ctx := f.t.Context()
		for _, name := range []string{bucket, writeOnceBucket} {
			require.NoError(f.t, f.reader.ConfigureBucket(ctx, name, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		}
		for _, kind := range selectWriteKinds("repeated-completion", "repeated-put", "write-only-repeated-put", "unchanged-sync", "write-only-unchanged-sync") {
			w := f.newWrite(kind)
			w.waitForLoss = func() {}
			repeatWrite := kind.prepare(w)
			withdrawn, err := f.reader.SetLock(ctx, w.bucket, w.key, coset.LockChange{HasLegalHold: new(true)})
			require.NoError(f.t, err)
			_, err = f.reader.Purge(ctx, w.bucket, w.key, coset.PurgeOptions{})
			require.ErrorIs(f.t, err, coset.ErrLocked)
			time.Sleep(3 * time.Second)
			w.ignoresPurgesUntil = time.Now().Add(-time.Second)
			if repeatWrite() == nil {
				current, err := f.reader.Stat(ctx, w.bucket, w.key)
				require.NoError(f.t, err, w.key)
				require.NotEqual(f.t, withdrawn.Version, current.Version, w.key)
			}
		}
	})
}

func TestRepeatedLockedWriteWaitsForTheKeepers(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{}, func(f *fixture) {
		ctx := f.t.Context()
		settings := coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}
		require.NoError(f.t, f.reader.ConfigureBucket(ctx, writeOnceBucket, settings))
		client := f.openClient("")
		endpoint := f.startGateway(client)
		putLockedObject := func() int {
			response, err := endpoint.Call(ctx, http.MethodPut, "/"+writeOnceBucket+"/key", []byte("reads"), "X-Amz-Object-Lock-Legal-Hold", "ON")
			require.NoError(f.t, err)
			return response.Status
		}
		upload, err := client.CreateUpload(ctx, writeOnceBucket, "parts", nil)
		require.NoError(f.t, err)
		part, err := client.PutPart(ctx, upload, 1, bytes.NewReader([]byte("reads")), coset.PartOptions{})
		require.NoError(f.t, err)
		completeLockedUpload := func() error {
			options := coset.CompleteOptions{Conditions: coset.Conditions{Lock: coset.Lock{HasLegalHold: true}}}
			_, err := client.CompleteUpload(ctx, upload, []coset.PartInfo{part}, options)
			return err
		}

		f.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, PathContains: "lock-log", IsBlocked: true}, clustertest.AllServers)
		require.ErrorIs(f.t, completeLockedUpload(), coset.ErrOutcomeUnknown)
		require.Error(f.t, completeLockedUpload())
		for range 2 {
			require.Equal(f.t, http.StatusServiceUnavailable, putLockedObject())
		}
		f.SetDiskFault(memdisk.Fault{}, clustertest.AllServers)
		require.Equal(f.t, http.StatusOK, putLockedObject())
		require.NoError(f.t, completeLockedUpload())
	})
}
