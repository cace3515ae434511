package state

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// The first byte of a database key names its table. Integers in keys are 8 bytes, big-endian.
// docs/formats.md lists the records.
const (
	tableAudit            = 'a' // sequence -> catalog.AuditRecord
	tableBucket           = 'b' // name -> bucketRecord
	tableCompletedUpload  = 'c' // like tableUpload
	tableDeadLog          = 'd' // group, cursor -> catalog.Statement
	tableExpiry           = 'e' // bucket, 0, sequence -> the key of a historyRecord
	tableCORS             = 'k' // bucket -> catalog.CORSConfiguration
	tableHistory          = 'v' // bucket, 0, shifted key, 0, inverted sequence -> historyRecord
	tableVersionID        = 'w' // bucket, 0, shifted key, 0, version ID -> the sequence of a historyRecord
	tableRetired          = 'x' // bucket, 0, shifted key, 0, segment ID -> retiredRecord
	tablePurged           = 'y' // like tableRetired -> purgedRecord
	tablePurgeMarker      = 'z' // bucket, 0, SHA-256 of a key -> catalog.Timestamp
	tableDestroyedPeriods = 'h' // bucket, 0, SHA-256 of a key or the start of that of a directory -> []period
	tableIndex            = 'i' // placement, sequence -> indexRecord
	tableUsage            = 'l' // lab -> catalog.Usage
	tableObject           = 'o' // bucket, 0, key -> objectRecord
	tablePage             = 'g' // head segment ID, end offset, page index -> pageRecord
	tablePart             = 'p' // part list, part number -> partRecord
	tableQueue            = 'q' // due time, sequence -> task
	tableResult           = 'r' // upload epoch, caller, 0, nonce -> catalog.MutationResult
	tableSegment          = 's' // segment ID -> segmentRecord
	tableUpload           = 'u' // bucket, 0, shifted key, 0, upload ID -> uploadRecord
	tableCertificate      = 't' // subject -> catalog.PublishedCertificate
	tableBlockedBucket    = 'B' // bucket, or AllBuckets -> true
	tableDeadLogBounds    = 'D' // group -> deadLogBounds
	tablePlacementTotals  = 'I' // placement -> catalog.PlacementTotals
	tableBackupChange     = 'K' // bucket -> counters.BackupSequence at its last removal of a backed-up version or upload
	tableUnconfirmed      = 'L' // placement, sequence -> true
	tablePlacementHistory = 'H' // placement -> placementHistory
	tableDiskRetirement   = 'R' // disk ID -> catalog.RetiredDisk
	tableTombstone        = 'T' // hash of bucket and name -> tombstone
	tableTombstoneQueue   = 'E' // position, hash -> the hash of a tombstone
	tablePurgeTombstone   = 'P' // bucket, 0, length, hash of bucket and prefix -> purgeTombstone
	tableFormerVoter      = 'F' // group, slot -> the catalog.Timestamp at which the server last stopped being a voter
	tableRetiredDisk      = 'X' // disk ID -> true
)

// The keys of the singleton records.
var (
	configKey   = []byte{'C'} // the signed configuration
	clusterKey  = []byte{'M'} // clusterRecord
	countersKey = []byte{'N'} // counters

	recentRetirementsKey = []byte{'Q'} // []recentRetirement
	groupTimersKey       = []byte{'G'} // map[topology.GroupID]GroupTimers
	delayBudgetsKey      = []byte{'O'} // delayBudgets
)

func makeKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 64), table)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// getLastNumber returns the integer that ends key.
func getLastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func makeNameKey(table byte, name string) []byte { return append(makeKey(table), name...) }

// makeBucketPrefix returns the common prefix of a bucket's keys in table.
func makeBucketPrefix(table byte, bucket string) []byte { return append(makeNameKey(table, bucket), 0) }

func makeObjectKey(bucket, key string) []byte {
	return append(makeBucketPrefix(tableObject, bucket), key...)
}

// getObjectName is the inverse of makeObjectKey.
func getObjectName(bucket string, objectKey []byte) string { return string(objectKey[len(bucket)+2:]) }

func makeSegmentKey(id segment.ID) []byte { return append(makeKey(tableSegment), id[:]...) }

func makeIndexKey(placement topology.PlacementID, sequence uint64) []byte {
	return makeKey(tableIndex, uint64(placement), sequence)
}

// makeResultKey scopes a request ID to its caller, so that no caller can occupy another's.
func makeResultKey(caller string, id catalog.RequestID) []byte {
	key := append(makeKey(tableResult, id.UploadEpoch), caller...)
	return append(append(key, 0), id.Nonce[:]...)
}

// makeTombstoneKey returns the key of the result of registering a segment. No caller has an empty name.
func makeTombstoneKey(id segment.ID, uploadEpoch uint64) []byte {
	return makeResultKey("", catalog.RequestID{UploadEpoch: uploadEpoch, Nonce: catalog.GetTag(id)})
}

func makeUploadKey(table byte, upload *catalog.UploadReference) []byte {
	return append(makeNamePrefix(table, upload.Bucket, upload.Key), upload.ID[:]...)
}

// makeNameBound returns the common prefix of the records in table whose shifted key starts with prefix.
func makeNameBound(table byte, bucket, prefix string) []byte {
	return appendShiftedName(makeBucketPrefix(table, bucket), prefix)
}

// makeNamePrefix returns the common prefix of the records of one shifted key in table.
func makeNamePrefix(table byte, bucket, key string) []byte {
	return append(makeNameBound(table, bucket, key), 0)
}

// appendShiftedName adds 1 to each byte of name, which frees 0 as a terminator and keeps the order.
// The value saturates at 0xff; UTF-8 has no byte above 0xf4, so only listing bounds get there.
func appendShiftedName(key []byte, name string) []byte {
	for index := range len(name) {
		key = append(key, min(name[index], 0xfe)+1)
	}
	return key
}

// makePrefixEnd returns the smallest key above every key that starts with prefix. Tables are below 0xff.
func makePrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	end := append([]byte(nil), prefix[:length]...)
	end[length-1]++
	return end
}

// makeNextKey returns the smallest key above key.
func makeNextKey(key []byte) []byte { return append(key[:len(key):len(key)], 0) }
