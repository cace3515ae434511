// Package changelog defines the log of each bucket's changes, and the messages that read it. It needs format 5.
package changelog

import (
	"fmt"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// MinLifetime is the catalog time for which a change stays in the log. It is gone after twice that.
	MinLifetime = 7 * 24 * time.Hour
	// MaxWait is how long a voter holds a request to AwaitEndpoint.
	MaxWait = 20 * time.Second
)

const busyVoterText = "this voter limits watches while its cores are saturated"

// ErrBusyVoter is the refusal of a request to AwaitEndpoint after which a watcher makes a longer pause.
var ErrBusyVoter = errcode.New(errcode.Overloaded, busyVoterText)

// IsBusyVoterError reports whether err is ErrBusyVoter of any process.
func IsBusyVoterError(err error) bool {
	return errcode.GetCode(err) == errcode.Overloaded && strings.Contains(err.Error(), busyVoterText)
}

// The RPCs of the change log.
var (
	// ListEndpoint is linearizable.
	ListEndpoint = transport.Endpoint[Request, catalog.Reply[Page]]{Method: 0x2d8, Priority: transport.Interactive}
	// AwaitEndpoint answers from a follower's own state, once the page has a change or a gap, or after MaxWait.
	AwaitEndpoint = transport.Endpoint[AwaitRequest, catalog.Reply[Page]]{Method: 0x2d9, Priority: transport.Interactive, IsLongPoll: true}
)

// Kind says what has happened to the current version of a key.
type Kind uint8

// The kinds of a change.
const (
	// Write gives the key a current version: by a put, copy, move, completion or undelete, or the destruction of a newer entry.
	Write Kind = iota + 1
	// Delete leaves the key without one: by a delete, move, expiry or purge.
	Delete
	// Rewrite gives the same contents a new version ID.
	Rewrite
	// SetTags changes only the tags.
	SetTags
)

// String returns the kind's name on the command line.
func (k Kind) String() string {
	return [...]string{"unknown", "write", "delete", "rewrite", "tags", "unknown"}[min(k, SetTags+1)]
}

// Change describes the key's current version after the change, or the one that a Delete has removed.
type Change struct {
	_ struct{} `cbor:",toarray"`
	// Sequence counts the bucket's changes from 1.
	Sequence uint64
	Kind     Kind
	Key      string
	Version  catalog.Tag
	TagsID   catalog.Tag
	Size     int64
	// Time is that of the change, and ModifiedAt that of the version.
	Time, ModifiedAt catalog.Timestamp
}

// Cursor is the point in a bucket's log after the change with Sequence.
type Cursor struct {
	_ struct{} `cbor:",toarray"`
	// Origin identifies the log. It changes with the bucket's name, its creation, and a restore, which gives sequences to other changes again.
	Origin   uint64
	Sequence uint64
}

const cursorFormat = "%x-%d"

// String returns the form that ParseCursor accepts.
func (c Cursor) String() string { return fmt.Sprintf(cursorFormat, c.Origin, c.Sequence) }

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (cursor Cursor, err error) {
	if _, err := fmt.Sscanf(text, cursorFormat, &cursor.Origin, &cursor.Sequence); err != nil || cursor.String() != text {
		return Cursor{}, errcode.New(errcode.Invalid, "cursor %.80q is not one that a watch has returned", text)
	}
	return cursor, nil
}

// Request selects the changes after a cursor of the keys that start with Prefix.
type Request struct {
	Bucket, Prefix string
	// After is nil to ask only for the end of the log.
	After *Cursor `cbor:",omitempty"`
}

// AwaitRequest needs After.
type AwaitRequest struct{ Request }

// Validate returns errcode.ErrInvalid unless the request is within the limits.
func (r *Request) Validate() error {
	return (&catalog.ListRequest{Bucket: r.Bucket, Prefix: r.Prefix}).Validate()
}

// Page has every selected change from the request's cursor up to Next, in order, unless it has a gap.
type Page struct {
	Changes []Change
	Next    Cursor
	// IsTruncated means that Next is not the end of the log.
	IsTruncated bool `cbor:",omitempty"`
	// HasGap means that the log does not have the changes after the request's cursor. Changes is empty then, and Next is the end of the log.
	HasGap bool `cbor:",omitempty"`
}

// IsEmpty reports whether the page has reached the end of the log without a change or a gap.
func (p *Page) IsEmpty() bool { return len(p.Changes) == 0 && !p.IsTruncated && !p.HasGap }
