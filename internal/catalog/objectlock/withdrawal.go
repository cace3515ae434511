package objectlock

// Use is a way in which a request depends on a version.
type Use uint8

// The uses of a version. A new feature that depends on a version picks one, and calls Lock.Permits.
const (
	// UseAsCondition is the current version in IfMatch, IfNoneMatch, IfNotPurged and the rule of a write-once bucket.
	UseAsCondition Use = iota
	// UseAsSource is the version whose bytes a copy, move, append or rewrite stores again.
	UseAsSource
	// UseInUndelete is the version that an undelete selects.
	UseInUndelete
	// UseInComparison is the version that a write leaves in place because it has the same contents.
	UseInComparison
	// UseInListing is a key or a common prefix of a listing, a change of the change log, or a result of a search.
	UseInListing
	// UseUnderGrant is any access through a prefix grant.
	UseUnderGrant
	// UseForRead is a read of the contents, metadata or tags.
	UseForRead
	// UseForTagging is a change of the tags.
	UseForTagging
)

// Permits is the one rule for withdrawn versions: such a version is as absent as a purged one, except that the bucket's administrator
// can read and tag it. Its summary, its entry in the listing of versions and its lock are no uses, because they show why it still exists.
func (l Lock) Permits(use Use, isAdministrator bool) bool {
	return !l.IsWithdrawn || isAdministrator && (use == UseForRead || use == UseForTagging)
}
