package gateway

import (
	"net"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

const testRetention = 5 * time.Minute

// newTestRead returns a read of the first length bytes of a version of 4 bytes.
func newTestRead(kind readKind, key string, version byte, length int64) objectRead {
	return objectRead{kind: kind, info: coset.ObjectInfo{Key: key, Version: coset.VersionID{version}, Size: 4}, bytes: byteRange{0, length}}
}

// openNewVersion opens version 2 of "key", and returns the evidence for a range of it.
func openNewVersion(guard *downloadGuard, client downloadClient) versionEvidence {
	guard.startRequest(client, newTestRead(openingRead, "key", 2, 0), testRetention)(0)
	return guard.findEvidence(client, newTestRead(unvalidatedRange, "key", 2, 2), testRetention)
}

func TestEvictionOfUnfinishedDownloadVoidsEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, client := newDownloadGuard(), downloadClient{}
		guard.startRequest(client, newTestRead(unvalidatedRange, "key", 1, 2), testRetention)(2)
		for index := range maxTrackedDownloadCount {
			guard.startRequest(client, newTestRead(openingRead, strconv.Itoa(index), 1, 4), testRetention)(4)
		}
		require.Equal(t, maxTrackedDownloadCount, guard.downloads.Len())
		require.Equal(t, noEvidence, openNewVersion(guard, client))
		time.Sleep(testRetention + time.Second)
		require.Equal(t, readsThisVersion, openNewVersion(guard, client))
	})
}

func TestInterruptedResponseCountsUntilRetentionAfterItsEnd(t *testing.T) {
	for idleTime, expected := range map[time.Duration]versionEvidence{testRetention: readsOtherVersion, testRetention + time.Second: readsThisVersion} {
		synctest.Test(t, func(t *testing.T) {
			guard, client := newDownloadGuard(), downloadClient{}
			finish := guard.startRequest(client, newTestRead(openingRead, "key", 1, 4), testRetention)
			time.Sleep(time.Hour)
			finish(2)
			time.Sleep(idleTime)
			require.Equal(t, expected, openNewVersion(guard, client))
		})
	}
}

func TestRegionQueryEndsWithItsConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	guard, otherProcess := newDownloadGuard(), downloadClient{program: htslibProgram}
	guard.startRequest(downloadClient{program: htslibProgram, connection: connection}, newTestRead(openingRead, "key", 1, 4), testRetention)(4)
	require.Equal(t, readsOtherVersion, openNewVersion(guard, otherProcess))
	require.NoError(t, connection.Close())
	require.Equal(t, readsThisVersion, openNewVersion(guard, otherProcess))
}

func TestArrowWorkerUsesOpeningOfOtherProcess(t *testing.T) {
	guard, read := newDownloadGuard(), newTestRead(unvalidatedRange, "key", 2, 2)
	getProcess := func(processID int) downloadClient { return downloadClient{program: arrowProgram, processID: processID} }
	guard.recordListing(getProcess(1), testRetention, newTestRead(openingRead, "key", 1, 0).info)
	guard.recordListing(getProcess(2), testRetention, read.info)
	require.Equal(t, noEvidence, guard.findEvidence(getProcess(1), read, testRetention))
	require.Equal(t, readsThisVersion, guard.findEvidence(getProcess(3), read, testRetention))
}

func TestReadOfArrowProcessEndsWithItsSockets(t *testing.T) {
	guard := newDownloadGuard()
	client := downloadClient{program: arrowProgram, processID: 1, connection: processConnections{processID: 1}, socket: new(net.TCPConn)}
	guard.startRequest(client, newTestRead(openingRead, "key", 1, 2), testRetention)(2)
	guard.startRequest(client, newTestRead(openingRead, "key", 2, 0), testRetention)(0)
	read := newTestRead(unvalidatedRange, "key", 2, 1)
	read.bytes.offset = 2
	require.Equal(t, readsThisVersion, guard.findEvidence(client, read, testRetention))
}

func TestIdleArrowFileIsRefusedAfterCompleteRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, reader := newDownloadGuard(), downloadClient{program: arrowProgram, processID: 1}
		guard.startRequest(reader, newTestRead(openingRead, "key", 1, 0), testRetention)(0)
		guard.startRequest(reader, newTestRead(unvalidatedRange, "key", 1, 4), testRetention)(4)
		time.Sleep(testRetention + time.Second)
		require.Equal(t, readsThisVersion, openNewVersion(guard, downloadClient{program: arrowProgram, processID: 2}))
		require.Equal(t, readsOtherVersion, guard.findEvidence(reader, newTestRead(unvalidatedRange, "key", 2, 2), testRetention))
		require.Equal(t, readsThisVersion, openNewVersion(guard, reader))
	})
}

func TestKnownBugArrowIsRefusedHeaderAfterReadWithoutIt(t *testing.T) {
	guard := newDownloadGuard()
	client, footer := downloadClient{program: arrowProgram, processID: 1}, newTestRead(unvalidatedRange, "key", 1, 2)
	footer.bytes.offset = 2
	guard.startRequest(client, newTestRead(openingRead, "key", 1, 0), testRetention)(0)
	guard.startRequest(client, footer, testRetention)(2)
	evidence := openNewVersion(guard, client)
	require.Equal(t, readsThisVersion, openNewVersion(guard, client))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, readsThisVersion, evidence) })
}

// findEvidenceAfterPause records reads, after a listing unless they start with an opening. It returns the evidence for a byte
// of version 2 at offset after the retention, and requires that a new opening is served.
func findEvidenceAfterPause(t *testing.T, client downloadClient, offset int64, reads ...objectRead) (evidence versionEvidence) {
	synctest.Test(t, func(t *testing.T) {
		guard, next := newDownloadGuard(), newTestRead(unvalidatedRange, "key", 2, 1)
		next.bytes.offset = offset
		if reads[0].kind != openingRead {
			guard.recordListing(client, testRetention, reads[0].info)
		}
		for _, read := range reads {
			guard.startRequest(client, read, testRetention)(read.bytes.length)
		}
		time.Sleep(3 * testRetention)
		evidence = guard.findEvidence(client, next, testRetention)
		require.Equal(t, readsThisVersion, openNewVersion(guard, client))
	})
	return evidence
}

func TestOldListingDoesNotRefuseNewRange(t *testing.T) {
	for _, offset := range []int64{0, 2, 3} {
		evidence := findEvidenceAfterPause(t, downloadClient{program: "aws-cli"}, offset, newTestRead(unvalidatedRange, "key", 1, 1))
		assert.Equal(t, noEvidence, evidence, "offset %d", offset)
	}
}

func TestPausedReadIsRefusedUntilAnotherVersionIsOpened(t *testing.T) {
	head, half, whole := newTestRead(openingRead, "key", 1, 0), newTestRead(unvalidatedRange, "key", 1, 2), newTestRead(unvalidatedRange, "key", 1, 4)
	localArrow := downloadClient{program: arrowProgram, processID: 1}
	for name, test := range map[string]struct {
		client downloadClient
		reads  []objectRead
	}{
		"second HEAD":                         {downloadClient{program: "Boto3"}, []objectRead{head, half, head}},
		"Arrow's second HEAD":                 {localArrow, []objectRead{head, half, head}},
		"Arrow's HEAD after a complete read":  {localArrow, []objectRead{head, whole, head}},
		"listed file that is only a footer":   {localArrow, []objectRead{whole}},
		"the same by an unidentified process": {downloadClient{program: arrowProgram}, []objectRead{whole}},
	} {
		assert.Equal(t, readsOtherVersion, findEvidenceAfterPause(t, test.client, 2, test.reads...), name)
	}
}

func TestKnownBugSecondPassAfterRetentionJoinsVersions(t *testing.T) {
	for _, program := range []string{"Boto3", arrowProgram} {
		t.Run(program, func(t *testing.T) {
			evidence := findEvidenceAfterPause(t, downloadClient{program: program}, 2, newTestRead(openingRead, "key", 1, 0), newTestRead(unvalidatedRange, "key", 1, 4))
			knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, readsOtherVersion, evidence) })
		})
	}
}
