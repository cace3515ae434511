package durability

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/gateway/s3id"
)

const readWriteGrants = bucket + ":read+write," + writeOnceBucket + ":read+write"

// committedWrite is a kind of write that meets the loss of a group between its commit and the reply.
type committedWrite struct {
	name, grants string
	size         int
	// prepare returns the call that commits w.data.
	prepare func(w *write) func() (coset.ObjectInfo, error)
}

var committedWrites = []committedWrite{
	{"put", readWriteGrants, smallSize, preparePut(false)},
	{"stream", readWriteGrants, largeSize, preparePut(false)},
	{"write-only-put", writeOnlyGrants, smallSize, preparePut(false)},
	{"write-only-file", writeOnlyGrants, largeSize, preparePut(true)},
	{"copy", readWriteGrants, smallSize, prepareSharingCopy},
	{"completion", readWriteGrants, 2 * smallSize, prepareCompletion},
	{"s3-put", writeOnlyGrants, smallSize, prepareS3Put},
	{"s3-completion", readWriteGrants, smallSize, prepareS3Completion},
}

var unreadableStream = committedWrite{"write-only-stream", writeOnlyGrants, largeSize, preparePut(false)}

var committedTags = coset.Tags{"study": "a"}

func preparePut(isSeekable bool) func(*write) func() (coset.ObjectInfo, error) {
	return func(w *write) func() (coset.ObjectInfo, error) {
		var input io.Reader = bytes.NewReader(w.data)
		if !isSeekable {
			input = struct{ io.Reader }{input}
		}
		return func() (coset.ObjectInfo, error) {
			options := coset.PutOptions{Tags: committedTags, Conditions: coset.Conditions{IfNoneMatch: true}}
			return w.client.Put(w.t.Context(), w.bucket, w.key, input, options)
		}
	}
}

func prepareSharingCopy(w *write) func() (coset.ObjectInfo, error) {
	_, err := w.client.Put(w.t.Context(), w.bucket, "source-of-"+w.key, bytes.NewReader(w.data), coset.PutOptions{Tags: committedTags})
	require.NoError(w.t, err)
	return func() (coset.ObjectInfo, error) {
		source, err := w.client.OpenObject(w.t.Context(), w.bucket, "source-of-"+w.key)
		if err != nil {
			return coset.ObjectInfo{}, err
		}
		defer source.Close()
		return w.client.Copy(w.t.Context(), source, w.bucket, w.key, coset.CopyOptions{})
	}
}

// prepareCompletion also requires that a repeated completion returns the acknowledged version.
func prepareCompletion(w *write) func() (coset.ObjectInfo, error) {
	ctx := w.t.Context()
	upload, err := w.client.CreateTaggedUpload(ctx, w.bucket, w.key, nil, committedTags)
	require.NoError(w.t, err)
	part, err := w.client.PutPart(ctx, upload, 1, bytes.NewReader(w.data), coset.PartOptions{})
	require.NoError(w.t, err)
	return func() (coset.ObjectInfo, error) {
		info, err := w.client.CompleteUpload(ctx, upload, []coset.PartInfo{part}, coset.CompleteOptions{})
		if err != nil {
			return info, err
		}
		repeated, err := w.client.CompleteUpload(ctx, upload, []coset.PartInfo{part}, coset.CompleteOptions{})
		assert.Equal(w.t, info.Version, repeated.Version)
		return info, err
	}
}

// callGateway also returns the version that the reply names.
func (w *write) callGateway(endpoint *gatewaytest.Endpoint, method, query string, body []byte, headers ...string) (gatewaytest.Response, coset.ObjectInfo, error) {
	response, err := endpoint.Call(w.t.Context(), method, "/"+w.bucket+"/"+w.key+query, body, headers...)
	if err == nil && (response.Status != http.StatusOK || response.GetElement("Code") != "") {
		err = fmt.Errorf("status %d: %s", response.Status, response.Body)
	}
	return response, coset.ObjectInfo{Version: s3id.ParseETag[coset.VersionID](cmp.Or(response.Header.Get("ETag"), response.GetElement("ETag")))}, err
}

func prepareS3Put(w *write) func() (coset.ObjectInfo, error) {
	endpoint := w.startGateway(w.client)
	return func() (coset.ObjectInfo, error) {
		_, info, err := w.callGateway(endpoint, http.MethodPut, "", w.data, "X-Amz-Tagging", "study=a")
		return info, err
	}
}

func prepareS3Completion(w *write) func() (coset.ObjectInfo, error) {
	endpoint := w.startGateway(w.client)
	created, _, err := w.callGateway(endpoint, http.MethodPost, "?uploads", nil, "X-Amz-Tagging", "study=a")
	require.NoError(w.t, err)
	query := "?uploadId=" + created.GetElement("UploadId")
	part, _, err := w.callGateway(endpoint, http.MethodPut, query+"&partNumber=1", w.data)
	require.NoError(w.t, err)
	body := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + part.Header.Get("ETag") + "</ETag></Part></CompleteMultipartUpload>"
	return func() (coset.ObjectInfo, error) {
		_, info, err := w.callGateway(endpoint, http.MethodPost, query, []byte(body))
		return info, err
	}
}

// runCommittedWrites cuts off g01 while slow lock keepers hold each write between its commit and its reply, and then calls afterLoss.
// Without a lock, the replacement of the lost group's voters holds the writes that are at their commit. The bucket is write-once, versioned
// and locked, so it permits the least.
func (f *fixture) runCommittedWrites(kinds []committedWrite, afterLoss func()) (writes []*write, results []coset.ObjectInfo) {
	ctx := f.t.Context()
	require.NoError(f.t, f.reader.ConfigureBucket(ctx, writeOnceBucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
	retention := &coset.DefaultRetention{Mode: coset.ComplianceMode, DayCount: 1}
	require.NoError(f.t, f.reader.ConfigureBucket(ctx, writeOnceBucket, coset.BucketSettings{DefaultRetention: retention}))
	var calls []func() (coset.ObjectInfo, error)
	for _, kind := range kinds {
		w := &write{fixture: f, client: f.openClient(kind.grants), bucket: writeOnceBucket, key: kind.name}
		w.data = clienttest.GenerateData(w.key, kind.size)
		writes = append(writes, w)
		calls = append(calls, kind.prepare(w))
	}
	f.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, PathContains: "lock-log", IsBlocked: true}, clustertest.AllServers)
	results = make([]coset.ObjectInfo, len(writes))
	var running sync.WaitGroup
	for index, w := range writes {
		running.Go(func() { results[index], w.err = calls[index]() })
	}
	time.Sleep(3 * time.Second)
	for _, w := range writes {
		_, err := f.reader.Stat(ctx, w.bucket, w.key)
		require.NoError(f.t, err, "%s is not committed", w.key)
	}
	f.Partition("g01")
	time.Sleep(3 * time.Second)
	f.SetDiskFault(memdisk.Fault{}, clustertest.AllServers)
	afterLoss()
	running.Wait()
	return writes, results
}

func TestEveryWriteAtItsCommitSurvivesTheLossOfAGroup(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{}, func(f *fixture) {
		writes, results := f.runCommittedWrites(committedWrites, func() {})
		for index, w := range writes {
			require.NoError(f.t, w.err, w.key)
			page, err := f.reader.ListVersions(f.t.Context(), w.bucket, coset.ListVersionsOptions{ListOptions: coset.ListOptions{Prefix: w.key}})
			require.NoError(f.t, err)
			require.Len(f.t, page.Versions, 1, w.key)
			tags, current, err := f.reader.GetTags(f.t.Context(), w.bucket, w.key, coset.VersionID{})
			require.NoError(f.t, err)
			assert.Equal(f.t, committedTags, tags, w.key)
			assert.Equal(f.t, results[index].Version, current.Version, w.key)
			assert.Equal(f.t, coset.ComplianceMode, current.Lock.Mode, w.key)
		}
		f.checkAcknowledgedWrites(writes, lossAfterGroup)
	})
}

func TestWriteAtItsCommitThatCannotStoreAgainWaitsForItsGroup(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{}, func(f *fixture) {
		writes, _ := f.runCommittedWrites([]committedWrite{unreadableStream}, func() {
			time.Sleep(clientTimeout / 2)
			f.Heal()
		})
		require.NoError(f.t, writes[0].err)
		f.checkAcknowledgedWrites(writes, lossAfterGroup)
	})
}

// Nobody has the bytes and may read the shares; journal/decisions/write-rule-at-acknowledgement.md has the proof.
func TestKnownBugGroupLossFailsAWriteOnlyStreamAtItsCommit(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{}, func(f *fixture) {
		writes, _ := f.runCommittedWrites([]committedWrite{unreadableStream}, func() {})
		knownbug.ExpectFailure(f.t, func(t assert.TestingT) { assert.NoError(t, writes[0].err) })
		require.ErrorIs(f.t, writes[0].err, coset.ErrOutcomeUnknown)
	})
}
