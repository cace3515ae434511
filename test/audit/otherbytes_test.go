package audit

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
)

// maxRunPairCount bounds a comparison. A token that occurs at random survives with probability at most 4^-12.
const maxRunPairCount = 12

// nonces holds every result of crypto/rand that is short enough for a nonce.
var nonces sync.Map

type nonceRecorder struct{ io.Reader }

func (r nonceRecorder) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n <= 32 {
		nonces.Store(string(p[:n]), n == len(repair.Nonce{}))
	} else if n == segment.WriteSeedSize {
		recordWriteSeed([segment.WriteSeedSize]byte(p))
	}
	return n, err
}

// takeCheckNonces returns the results of crypto/rand since its last call that have the length of a check's nonce.
func takeCheckNonces() (taken []repair.Nonce) {
	for value, isNew := range nonces.Range {
		if isNew.(bool) {
			nonces.Store(value, false)
			taken = append(taken, repair.Nonce([]byte(value.(string))))
		}
	}
	return taken
}

func TestMain(m *testing.M) {
	rand.Reader = nonceRecorder{rand.Reader}
	buffer.EnablePoisoning()
	os.Exit(m.Run())
}

// comparison is the result of running one workload on two files of equal length.
type comparison struct {
	// suspects occurred in every run on one file and in no run on the other.
	suspects []token
	// unexplained lists the opaque values that are not nonces and differ between the files.
	unexplained []string
}

// compareFiles runs workload on two files until no token distinguishes them. The client gets the same entropy
// in every run, so a function of the key, the ciphertext or a share counts as a function of the file.
func (b *testbed) compareFiles(workload func(client *coset.Client, contents []byte), runRepairs func([]*writtenSegment)) (result comparison) {
	files := [2][]byte{bytes.Repeat([]byte("ACGT"), fileSize/4), b.drawBytes(fileSize)}
	owners, opaqueValues := shareOwners{}, [2]map[string]string{{}, {}}
	var d distinguisher
	takeCheckNonces()
	for pairCount := 1; pairCount <= maxRunPairCount; pairCount++ {
		var runs [2]map[token]bool
		for _, file := range b.random.Perm(2) {
			b.takeRecording()
			b.runClient(entropy.NewUnmixed(mathrand.NewChaCha8([32]byte{})), func(client *coset.Client) { workload(client, files[file]) })
			written := b.takeRecording()
			segments, err := collectSegments(b.config, b.allSegments, written.messages)
			require.NoError(b, err)
			indexShareSymbols(owners, segments)
			runRepairs(segments)
			b.waitUntilIdle()
			runs[file] = map[token]bool{}
			checkNonces := takeCheckNonces()
			for _, recorded := range []*recording{written, b.takeRecording()} {
				maps.Copy(runs[file], collectTokens(b.config, owners, recorded))
				values, err := collectOpaqueValues(recorded, b.allSegments, checkNonces)
				require.NoError(b, err)
				b.removeWriteKeyValues(values)
				maps.Copy(opaqueValues[file], values)
			}
		}
		if suspectCount := d.addRuns(runs); suspectCount == 0 || pairCount == maxRunPairCount {
			b.Logf("%d of %d tokens distinguish the files after %d runs on each", suspectCount, len(runs[0])+len(runs[1]), pairCount)
			break
		}
	}
	for file, values := range opaqueValues {
		result.suspects = slices.AppendSeq(result.suspects, maps.Keys(d.suspects[file]))
		for value, location := range values {
			if _, isNonce := nonces.Load(removeUploadTime(value)); !isNonce && opaqueValues[1-file][value] == "" {
				result.unexplained = append(result.unexplained, fmt.Sprintf("%q in %s", value, location))
			}
		}
	}
	return result
}

// removeUploadTime returns the random part of an upload ID, which follows 7 bytes with the time and may precede a fixed suffix.
// It returns other values unchanged.
func removeUploadTime(value string) string {
	if len(value) == 16 && time.Since(time.UnixMicro(int64(binary.BigEndian.Uint64([]byte(value))>>8))).Abs() < time.Hour {
		if upload.IsTaggedUploadID([16]byte([]byte(value))) {
			return value[7:13]
		}
		return value[7:]
	}
	return value
}

func computeHash(parts ...[]byte) string {
	hash := sha256.Sum256(slices.Concat(parts...))
	return hex.EncodeToString(hash[:])
}

// auditOtherBytes shows that headers, catalog entries and the rest of the disks do not depend on contents or metadata.
func (b *testbed) auditOtherBytes() {
	result := b.compareFiles(func(client *coset.Client, contents []byte) {
		metadata := coset.Metadata{"checksum": computeHash(contents)}
		b.putFile(client, "compared", contents, metadata)
		b.putMultipart(client, "compared-parts", contents, metadata)
		b.requireContents(client, "compared", contents)
		b.requireContents(client, "compared-parts", slices.Concat(contents, contents))
		_, err := client.List(b.Context(), clustertest.Bucket, coset.ListOptions{Prefix: "compared"})
		require.NoError(b, err)
		b.readPastWrongShares(client, contents)
		b.runVersioning(client, contents, metadata)
		b.runTagging(client, contents)
	}, func(segments []*writtenSegment) {
		code, err := b.config.GetCode(segments[0].descriptor.Dimension)
		require.NoError(b, err)
		c := &campaign{testbed: b, code: code, batch: segments[:1]}
		b.storeShares(c.batch, b.listHolders(segments[0]))
		for _, shape := range []repairShape{localRepair, globalRepair} {
			plan := c.drawPlan(shape, &adversary{})
			c.deleteShares(plan.Targets)
			c.completeJob(plan, 0, b.waitUntilIdle)
		}
	})
	require.Empty(b, result.suspects)
	require.Empty(b, result.unexplained)
}

// readPastWrongShares makes the client decode around wrong shares, and report them.
func (b *testbed) readPastWrongShares(client *coset.Client, contents []byte) {
	const key = "damaged"
	b.putFile(client, key, contents, nil)
	version, err := b.cluster.Session.Catalog.Lookup(b.Context(), clustertest.Bucket, key)
	require.NoError(b, err)
	placement, err := b.cluster.Session.Catalog.GetPlacement(b.Context(), version.Head.Placement)
	require.NoError(b, err)
	// A read prefers these data shares, and corrects up to 8.
	id, servers, recoveryCount := version.Head.Descriptor.ComputeID(), placement.ListServers(b.config), client.GetStatistics().RecoveryCount
	for _, index := range []int{12, 13, 15, 16, 30, 31, 45, 46} {
		shares := b.getNode(servers[index]).Store
		if _, isStored := shares.Stat(id); isStored {
			repairtest.PlantWrongShare(b, shares, id, segment.KeyBlockSize)
		}
	}
	b.requireContents(client, key, contents)
	require.Greater(b, client.GetStatistics().RecoveryCount, recoveryCount, "the read met no wrong share")
}

// auditHashInCatalog is a negative control: a client that registers a hash of its file under a name.
func (b *testbed) auditHashInCatalog() {
	var saltedHash string
	result := b.compareFiles(func(client *coset.Client, contents []byte) {
		saltedHash = computeHash(b.drawBytes(16), contents)
		b.putFile(client, computeHash(contents)[:8], nil, nil)
		b.putFile(client, saltedHash, nil, nil)
	}, func([]*writtenSegment) {})
	require.True(b, slices.ContainsFunc(result.suspects, func(t token) bool { return t.isFromClient }), "the hash was not found in a request")
	require.True(b, slices.ContainsFunc(result.suspects, func(t token) bool { return t.isDisk }), "the hash was not found on a disk")
	require.Contains(b, fmt.Sprint(result.unexplained), saltedHash)
}
