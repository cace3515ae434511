package schema

import (
	"github.com/tinmoor/coset/internal/coding/segment"
)

// A version and its copies share all their sources. The last source stands for them all, because it dies last. It has no reference
// until the first copy, which adds one for the original too.
const (
	TableReference = 'Y' // last source, head segment ID -> ReferenceRecord
	TableFormerKey = 'Z' // like TableRetired, with the last source -> RetiredRecord, from the end of a reference until the sources die
)

// TableKeptTags holds the former tags of a version that a backup may have. They die with its head. It is empty before format 6.
const TableKeptTags = '8' // head segment ID -> []segment.ID, the oldest first

// TableExtraOwners counts the part lists and retentions beyond the first that have a source. Only the merge of the lock log into
// a backup from another history gives a source more than one. It is empty before format 6.
const TableExtraOwners = '9' // segment ID -> int

// A file with references is in one of these tables until its sources die. It is displaced once the lock log has an entry for one of
// its keys, and from then on its current versions are logged too. Both tables are empty before format 6.
const (
	TableSharedFile    = 230 // like TableRetired, with the last source, for the key of each reference -> true
	TableDisplacedFile = 231 // last source -> true
)

func MakeDisplacedFileKey(lastSource segment.ID) []byte {
	return append(MakeKey(TableDisplacedFile), lastSource[:]...)
}

// GetLastSource returns the first ID in a key of TableReference.
func GetLastSource(referenceKey []byte) segment.ID { return segment.ID(referenceKey[1:]) }

func MakeExtraOwnersKey(id segment.ID) []byte { return append(MakeKey(TableExtraOwners), id[:]...) }

func MakeKeptTagsKey(head segment.ID) []byte { return append(MakeKey(TableKeptTags), head[:]...) }

// ReferenceRecord says that a version of Key uses the sources, or has used them.
type ReferenceRecord struct {
	_   struct{} `cbor:",toarray"`
	Key string
	// PartList holds the sources. A plain version has no list of its own, and is the only source of its copies.
	PartList uint64
	// IsEnded is set once the version's retention has ended.
	IsEnded bool
	// IsMoved is set once a move has given the version's contents another key. Unless it is purged, its head then lives as long as the sources,
	// as does that of any other user once there is a backup.
	IsMoved bool
	// IsOriginal marks the one version that is no copy.
	IsOriginal bool
}

func MakeReferencePrefix(lastSource segment.ID) []byte {
	return append(MakeKey(TableReference), lastSource[:]...)
}

func MakeReferenceKey(lastSource, head segment.ID) []byte {
	return append(MakeReferencePrefix(lastSource), head[:]...)
}
