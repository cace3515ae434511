// Package schema defines the catalog's database keys and stored records. docs/formats.md lists them.
package schema

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// The first byte of a database key names its table. Integers in keys are 8 bytes, big-endian.
// docs/formats.md lists the records.
const (
	TableAudit            = 'a' // sequence -> catalog.AuditRecord
	TableBucket           = 'b' // name -> BucketRecord
	TableCompletedUpload  = 'c' // like TableUpload
	TableDeadLog          = 'd' // group, cursor -> catalog.Statement
	TableExpiry           = 'e' // bucket, 0, sequence -> the key of a HistoryRecord
	TableChange           = 'f' // bucket, 0, sequence -> changelog.Change
	TableExpiryRules      = '7' // bucket -> catalog.ExpiryRules
	TableCORS             = 'k' // bucket -> catalog.CORSConfiguration
	TableHistory          = 'v' // bucket, 0, shifted key, 0, inverted sequence -> HistoryRecord
	TableVersionID        = 'w' // bucket, 0, shifted key, 0, version ID -> the sequence of a HistoryRecord
	TableRetired          = 'x' // bucket, 0, shifted key, 0, segment ID -> RetiredRecord
	TablePurged           = 'y' // like TableRetired -> PurgedRecord
	TablePurgeMarker      = 'z' // bucket, 0, SHA-256 of a key -> catalog.Timestamp
	TableDestroyedPeriods = 'h' // bucket, 0, SHA-256 of a key or the start of that of a directory -> []Period
	TableIndex            = 'i' // placement, sequence -> IndexRecord
	TableUsage            = 'l' // lab -> catalog.Usage
	TableObject           = 'o' // bucket, 0, key -> ObjectRecord
	TablePage             = 'g' // head segment ID, end offset, page index -> PageRecord
	TablePart             = 'p' // part list, part number or MakeExtentKey's number -> PartRecord
	TableQueue            = 'q' // due time, sequence -> Task
	TableResult           = 'r' // upload epoch, caller, 0, nonce -> catalog.MutationResult
	TableSegment          = 's' // segment ID -> SegmentRecord
	TableUpload           = 'u' // bucket, 0, shifted key, 0, upload ID -> UploadRecord
	TableStream           = 'J' // like TableUpload, for the uploads of streams
	TableStreamBytes      = 130 // lab -> the sum of StreamAccount.StoredBytes over its streams, unless that is 0
	TableCertificate      = 't' // subject -> catalog.PublishedCertificate
	TableBlockedBucket    = 'B' // bucket, or AllBuckets -> true
	TableDeadLogBounds    = 'D' // group -> DeadLogBounds
	TablePlacementTotals  = 'I' // placement -> catalog.PlacementTotals
	TableBackupChange     = 'K' // bucket -> Counters.BackupSequence at its last removal of a backed-up version or upload
	TableUnconfirmed      = 'L' // placement, sequence -> true
	TablePlacementHistory = 'H' // placement -> PlacementHistory
	TableDiskRetirement   = 'R' // disk ID -> catalog.RetiredDisk
	TableTombstone        = 'T' // hash of bucket and name -> Tombstone
	TableTombstoneQueue   = 'E' // position, hash -> the hash of a tombstone
	TablePurgeTombstone   = 'P' // bucket, 0, length, hash of bucket and prefix -> PurgeTombstone
	TableFormerVoter      = 'F' // group, slot -> the catalog.Timestamp at which the server last stopped being a voter
	TableRetiredDisk      = 'X' // disk ID -> true
)

// The keys of the singleton records.
var (
	ConfigKey   = []byte{'C'} // the signed configuration
	ClusterKey  = []byte{'M'} // ClusterRecord
	CountersKey = []byte{'N'} // Counters

	RecentRetirementsKey = []byte{'Q'} // []RecentRetirement
	GroupTimersKey       = []byte{'G'} // map[topology.GroupID]GroupTimers
	DelayBudgetsKey      = []byte{'O'} // DelayBudgets
)

func MakeKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 64), table)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// GetLastNumber returns the integer that ends key.
func GetLastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func MakeNameKey(table byte, name string) []byte { return append(MakeKey(table), name...) }

// MakeBucketPrefix returns the common prefix of a bucket's keys in table.
func MakeBucketPrefix(table byte, bucket string) []byte { return append(MakeNameKey(table, bucket), 0) }

func MakeObjectKey(bucket, key string) []byte {
	return append(MakeBucketPrefix(TableObject, bucket), key...)
}

// GetObjectName is the inverse of MakeObjectKey.
func GetObjectName(bucket string, objectKey []byte) string { return string(objectKey[len(bucket)+2:]) }

func MakeSegmentKey(id segment.ID) []byte { return append(MakeKey(TableSegment), id[:]...) }

func MakeIndexKey(placement topology.PlacementID, sequence uint64) []byte {
	return MakeKey(TableIndex, uint64(placement), sequence)
}

// MakeResultKey scopes a request ID to its caller, so that no caller can occupy another's.
func MakeResultKey(caller string, id catalog.RequestID) []byte {
	key := append(MakeKey(TableResult, id.UploadEpoch), caller...)
	return append(append(key, 0), id.Nonce[:]...)
}

// MakeTombstoneKey returns the key of the result of registering a segment. No caller has an empty name.
func MakeTombstoneKey(id segment.ID, uploadEpoch uint64) []byte {
	return MakeResultKey("", catalog.RequestID{UploadEpoch: uploadEpoch, Nonce: catalog.GetTag(id)})
}

func MakeUploadKey(table byte, upload *catalog.UploadReference) []byte {
	return append(MakeNamePrefix(table, upload.Bucket, upload.Key), upload.ID[:]...)
}

// MakeNameBound returns the common prefix of the records in table whose shifted key starts with prefix.
func MakeNameBound(table byte, bucket, prefix string) []byte {
	return appendShiftedName(MakeBucketPrefix(table, bucket), prefix)
}

// MakeNamePrefix returns the common prefix of the records of one shifted key in table.
func MakeNamePrefix(table byte, bucket, key string) []byte {
	return append(MakeNameBound(table, bucket, key), 0)
}

// appendShiftedName adds 1 to each byte of name, which frees 0 as a terminator and keeps the order.
// The value saturates at 0xff; UTF-8 has no byte above 0xf4, so only listing bounds get there.
func appendShiftedName(key []byte, name string) []byte {
	for index := range len(name) {
		key = append(key, min(name[index], 0xfe)+1)
	}
	return key
}

// MakePrefixEnd returns the smallest key above every key that starts with prefix. Tables are below 0xff.
func MakePrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	end := append([]byte(nil), prefix[:length]...)
	end[length-1]++
	return end
}

// MakeNextKey returns the smallest key above key.
func MakeNextKey(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

func MakeFormerVoterKey(server topology.ServerID) []byte {
	return MakeKey(TableFormerVoter, uint64(server.Group), uint64(server.Slot))
}

func MakeUnconfirmedKey(record *SegmentRecord) []byte {
	return MakeKey(TableUnconfirmed, uint64(record.Record.Placement), record.Sequence)
}

// AllBuckets is the name in TableBlockedBucket that blocks every bucket until the leader has surveyed the servers.
const AllBuckets = "*"
