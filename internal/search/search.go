// Package search selects objects by their sealed tags and metadata, on a lab's machine. It keeps an encrypted index there, and brings
// that up to date from the bucket's change log before every answer.
package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

const (
	// MaxEntryCount is the number of versions that one search covers at most. Each takes about 400 bytes of memory.
	MaxEntryCount = 10_000_000
	// readConcurrency is the number of versions that are read at a time. A search ends after as many failures.
	readConcurrency = 64
	// maxRoundCount limits how often a search follows the changes that have overtaken its reads.
	maxRoundCount = 10
)

// Query selects the versions that satisfy all terms.
type Query struct {
	Bucket, Prefix string
	Tags, Metadata []Term
	// ModifiedBefore, unless zero, excludes the later versions.
	ModifiedBefore       time.Time
	IncludesKeptVersions bool
	// IndexDirectory is empty to keep nothing on disk.
	IndexDirectory string
	// Warn receives a failure to store the index.
	Warn func(error)
}

// Match is a version that satisfies a Query.
type Match struct {
	Key        string
	Version    coset.VersionID
	TagsID     coset.TagsID
	Size       int64
	ModifiedAt time.Time
}

type entry struct {
	Match
	Tags, Metadata termSet
}

// entryName has a version only if the query includes kept ones.
type entryName struct {
	key     string
	version coset.VersionID
}

// search is one run of Find.
type search struct {
	Query
	*indexFile
	client                    *coset.Client
	tagHashes, metadataHashes []uint64

	cursor    coset.Cursor
	entries   map[entryName]*entry
	isChanged bool
}

// Find returns the matches in order of key. They reflect every change that was acknowledged before the call, and one state of the
// bucket unless the same keys change during each of several reads. If some versions cannot be read, it returns the other matches too.
func Find(ctx context.Context, client *coset.Client, query Query) ([]Match, error) {
	if query.IncludesKeptVersions {
		bucket, err := client.StatBucket(ctx, query.Bucket)
		if err != nil {
			return nil, err
		}
		query.IncludesKeptVersions = bucket.Versioning != coset.Unversioned
	}
	file, err := newIndexFile(client, &query)
	if err != nil {
		return nil, err
	}
	stored := file.load()
	s := &search{
		Query: query, indexFile: file, client: client, tagHashes: file.tags.hashTerms(query.Tags), metadataHashes: file.metadata.hashTerms(query.Metadata),
		cursor: stored.Cursor, entries: make(map[entryName]*entry, len(stored.Entries)),
	}
	for _, loaded := range stored.Entries {
		s.entries[s.getName(loaded.Match)] = loaded
	}
	defer s.saveIndex()
	for round, isOvertaken := 0, true; isOvertaken && round < maxRoundCount; round++ {
		if err := s.updateEntries(ctx); err != nil {
			return nil, err
		}
		isOvertaken, err = s.readMissingTerms(ctx)
	}
	return s.listMatches(), err
}

// saveIndex also follows a failure, so that the next search continues.
func (s *search) saveIndex() {
	if !s.isChanged {
		return
	}
	if err := s.save(storedIndex{s.cursor, slices.Collect(maps.Values(s.entries))}); err != nil {
		s.Warn(fmt.Errorf("the next search will be slow again, because its index is not stored: %w", err))
	}
}

func (s *search) getName(version Match) entryName {
	if s.IncludesKeptVersions {
		return entryName{version.Key, version.Version}
	}
	return entryName{key: version.Key}
}

func newMatch(info coset.ObjectInfo) Match {
	return Match{info.Key, info.Version, info.TagsID, info.Size, info.ModifiedAt}
}

// withVersion returns the entry of version, with what e, which may be nil, knows of it.
func (e *entry) withVersion(version Match) *entry {
	created := &entry{Match: version, Tags: termSet{IsKnown: version.TagsID == coset.TagsID{}}}
	if e != nil && e.Version == version.Version {
		if created.Metadata = e.Metadata; e.TagsID == version.TagsID {
			created.Tags = e.Tags
		}
	}
	return created
}

// updateEntries makes the entries those of one state of the bucket. Without a change log, each is current at some time during the call.
func (s *search) updateEntries(ctx context.Context) error {
	if s.IncludesKeptVersions {
		return s.listEntries(ctx, "")
	}
	for {
		page, err := s.client.ListChanges(ctx, s.Bucket, s.Prefix, s.cursor)
		switch {
		case errors.Is(err, coset.ErrPrecondition):
			return s.listEntries(ctx, "")
		case err == nil && (page.HasGap || s.cursor == ""):
			err = s.listEntries(ctx, page.Next)
		case err == nil:
			if s.applyChanges(page); !page.Truncated {
				return s.checkEntryCount(len(s.entries))
			}
		}
		if err != nil {
			return err
		}
	}
}

func (s *search) applyChanges(page coset.ChangePage) {
	for _, change := range page.Changes {
		version, name := Match{change.Key, change.Version, change.TagsID, change.Size, change.ModifiedAt}, entryName{key: change.Key}
		if s.entries[name] = s.entries[name].withVersion(version); change.Kind == coset.ChangeDelete {
			delete(s.entries, name)
		}
	}
	s.cursor, s.isChanged = page.Next, s.isChanged || s.cursor != page.Next
}

// listEntries replaces the entries by a listing that starts after cursor. It changes nothing if it fails.
func (s *search) listEntries(ctx context.Context, cursor coset.Cursor) error {
	listed := map[entryName]*entry{}
	add := func(info coset.ObjectInfo, isVersion bool, err error) error {
		if version := newMatch(info); err == nil && isVersion {
			listed[s.getName(version)] = s.entries[s.getName(version)].withVersion(version)
		}
		return cmp.Or(err, s.checkEntryCount(len(listed)))
	}
	if s.IncludesKeptVersions {
		for version, err := range s.client.ListAllVersions(ctx, s.Bucket, s.Prefix) {
			if err := add(version.ObjectInfo, !version.DeleteMarker && !version.Alias && version.Lock.IsUsable(), err); err != nil {
				return err
			}
		}
	} else {
		for info, err := range s.client.ListAll(ctx, s.Bucket, s.Prefix) {
			if err := add(info, true, err); err != nil {
				return err
			}
		}
	}
	s.cursor, s.entries, s.isChanged = cursor, listed, true
	return nil
}

func (s *search) checkEntryCount(count int) error {
	if count > MaxEntryCount {
		return errcode.New(errcode.Invalid, "the search covers over %d versions; name a longer prefix", MaxEntryCount)
	}
	return nil
}

// mayMatch reports whether nothing that is known of candidate excludes it.
func (s *search) mayMatch(candidate *entry) bool {
	return (s.ModifiedBefore.IsZero() || candidate.ModifiedAt.Before(s.ModifiedBefore)) &&
		(!candidate.Tags.IsKnown || candidate.Tags.containsAll(s.tagHashes)) &&
		(!candidate.Metadata.IsKnown || candidate.Metadata.containsAll(s.metadataHashes))
}

func (s *search) isDecided(candidate *entry) bool {
	return (candidate.Tags.IsKnown || len(s.Tags) == 0) && (candidate.Metadata.IsKnown || len(s.Metadata) == 0)
}

// readMissingTerms reports whether a version had changed before it was read. It may then be under a name that the entries lack.
func (s *search) readMissingTerms(ctx context.Context) (isOvertaken bool, err error) {
	undecided := slices.DeleteFunc(slices.Collect(maps.Values(s.entries)), func(candidate *entry) bool { return s.isDecided(candidate) || !s.mayMatch(candidate) })
	var mutex sync.Mutex
	var failures []error
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(readConcurrency)
	for _, candidate := range undecided {
		if readContext.Err() != nil {
			break
		}
		reads.Go(func() error {
			read, err := s.readEntry(readContext, candidate)
			mutex.Lock()
			defer mutex.Unlock()
			switch s.isChanged = true; {
			case errors.Is(err, coset.ErrNotFound):
				isOvertaken = true
				delete(s.entries, s.getName(candidate.Match))
			case err != nil:
				isOvertaken = isOvertaken || errors.Is(err, coset.ErrVersionExpired)
				if failures = append(failures, fmt.Errorf("%s: %w", objectpath.Path{Bucket: s.Bucket, Key: candidate.Key}, err)); len(failures) == readConcurrency {
					return err
				}
			default:
				isOvertaken = isOvertaken || read.Version != candidate.Version
				s.entries[s.getName(candidate.Match)] = read
			}
			return nil
		})
	}
	if err := cmp.Or(reads.Wait(), ctx.Err()); err != nil {
		return false, fmt.Errorf("the search is incomplete: %w", cmp.Or(ctx.Err(), cmp.Or(failures...)))
	} else if len(failures) > 0 {
		return isOvertaken, fmt.Errorf("the search is incomplete, because %d versions cannot be read: %w", len(failures), errors.Join(failures...))
	}
	return isOvertaken, nil
}

// readEntry returns the present state of candidate, with the terms that the query needs. A version that was withdrawn since its
// listing gives coset.ErrNotFound, like any purged one.
func (s *search) readEntry(ctx context.Context, candidate *entry) (*entry, error) {
	options := coset.PinOptions{LookupOptions: coset.LookupOptions{Version: s.getName(candidate.Match).version, MetadataOnly: true}}
	version, err := s.client.PinVersion(ctx, s.Bucket, candidate.Key, options)
	if errors.Is(err, coset.ErrPermission) {
		if info, statErr := s.client.StatVersion(ctx, s.Bucket, candidate.Key, options.Version); statErr == nil && !info.Lock.IsUsable() {
			err = coset.ErrNotFound
		}
	}
	if err != nil {
		return nil, err
	}
	defer version.Close()
	if !version.GetInfo().Lock.IsUsable() {
		return nil, coset.ErrNotFound
	}
	read := candidate.withVersion(newMatch(version.GetInfo()))
	if len(s.Tags) > 0 && !read.Tags.IsKnown {
		tags, err := version.ReadTags(ctx)
		if err != nil {
			return nil, err
		}
		read.Tags = s.tags.hashEntries(tags)
	}
	if len(s.Metadata) > 0 && !read.Metadata.IsKnown {
		metadata, err := version.ReadMetadata(ctx)
		if err != nil {
			return nil, err
		}
		read.Metadata = s.metadata.hashEntries(metadata)
	}
	return read, nil
}

func (s *search) listMatches() (matches []Match) {
	for _, candidate := range s.entries {
		if s.isDecided(candidate) && s.mayMatch(candidate) {
			matches = append(matches, candidate.Match)
		}
	}
	slices.SortFunc(matches, func(a, b Match) int { return cmp.Or(cmp.Compare(a.Key, b.Key), b.ModifiedAt.Compare(a.ModifiedAt)) })
	return matches
}
