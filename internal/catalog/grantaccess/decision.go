// Package grantaccess decides on a voter what prefix grants allow. It verifies no signature: the leader has done so, and a leader that
// lies can disclose the catalog anyway. Share servers verify them.
package grantaccess

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/objectpath"
)

// errNoGrant means that the lab has no grant that bears on the request. The caller then refuses it as for any other lab.
var errNoGrant = errcode.New(errcode.Permission, "the lab has no grant for this access; ask the bucket's administrator for one")

var errNoSegmentGrant = errcode.New(errcode.Permission, "no grant in force covers the segment; if coset grant list shows one, the file is a copy or from release 0.4.0: "+
	"ask the bucket's administrator to repeat coset grant create")

func isNoGrant(err error) bool {
	return err == errNoGrant //nolint:errorlint // errors.Is compares only the codes.
}

// Decision reads the grants of one state.
type Decision struct {
	*queries.View
	Verifier *grant.Verifier
	// Retention is that of the signed configuration.
	Retention time.Duration
	cache     grantCache
}

// findGrant returns the first of recipient's grants in bucket with one of scopes that is in force, has one of actions and passes
// isCovering. scopes and isCovering may be nil.
func (d *Decision) findGrant(recipient, bucket string, actions grant.Actions, scopes iter.Seq[segment.Scope], isCovering func(prefix string) bool) (*grant.Evidence, error) {
	refusal := errNoGrant
	for id, signed := range d.ScanRecipientGrants(recipient, bucket, scopes) {
		candidate := &signed.Grant
		if candidate.Actions&actions == 0 {
			refusal = errcode.New(errcode.Permission, "grant %s allows only %s", id, candidate.Actions)
			continue
		}
		if isCovering != nil && !isCovering(candidate.Prefix) {
			refusal = errcode.New(errcode.Permission, "grant %s does not cover every key that starts with %q; add a slash", id, candidate.Prefix)
			continue
		}
		certificates := d.GetSigner(candidate.SignerKey).Certificates
		if refusal = d.Verifier.CheckInForce(candidate, id, certificates); refusal != nil {
			continue
		}
		if d.IsBeingRevoked(candidate) {
			refusal = errcode.New(errcode.Permission, "grant %s has ended with its signer's access", id)
			continue
		}
		if d.NeedsRevocationSurvey() {
			return nil, errcode.New(errcode.Unavailable, "since its restore, the catalog has not collected the revocations of grants from enough servers")
		}
		return &grant.Evidence{Signed: *signed, SignerCertificates: certificates}, nil
	}
	return nil, refusal
}

func listCoveringScopes(name string) iter.Seq[segment.Scope] {
	return func(yield func(segment.Scope) bool) {
		objectpath.ListCoveringPrefixes(name)(func(prefix string) bool { return yield(segment.ComputeScope(prefix)) })
	}
}

func (d *Decision) checkKey(recipient, bucket, key string, actions grant.Actions) error {
	_, err := d.findKeyGrant(recipient, bucket, key, actions)
	return err
}

func (d *Decision) checkListing(recipient string, request *catalog.ListRequest, actions grant.Actions) error {
	_, err := d.findGrant(recipient, request.Bucket, actions, listCoveringScopes(request.Prefix),
		func(prefix string) bool { return objectpath.CoversListing(prefix, request.Prefix) })
	return err
}

func (d *Decision) checkBucket(recipient, bucket string, actions grant.Actions) error {
	_, err := d.findGrant(recipient, bucket, actions, nil, nil)
	return err
}

// findName returns the statement of a segment in bucket, and its signer's certificates. It returns nil if none is in force.
func (d *Decision) findName(name *grant.Name, bucket string) (_ *grant.Name, certificates [][]byte) {
	if name != nil && name.SignerKey != nil {
		certificates = d.GetSigner(*name.SignerKey).Certificates
	}
	if name == nil || !d.Verifier.IsNameInForce(name, bucket, certificates) {
		return nil, nil
	}
	return name, certificates
}

// IsNamed reports whether name, which may be nil, is in force for a segment in bucket.
func (d *Decision) IsNamed(name *grant.Name, bucket string) bool {
	name, _ = d.findName(name, bucket)
	return name != nil
}

// findSegmentGrant gives one refusal for all segments outside recipient's grants, so that it learns nothing of them.
func (d *Decision) findSegmentGrant(recipient, bucket string, id segment.ID) (*grant.Evidence, error) {
	record, refusal := d.FindSegment(id), errNoSegmentGrant
	if record == nil || record.Record.Descriptor.Bucket != bucket {
		return nil, refusal
	}
	isReadable := func(key string) bool { return d.checkKey(recipient, bucket, key, grant.Read) == nil }
	for _, stored := range d.ScanNames(id) {
		name, certificates := d.findName(stored, bucket)
		if name == nil {
			continue
		}
		switch evidence, err := d.findKeyGrant(recipient, bucket, name.Key, grant.Read); {
		case isNoGrant(err):
		case err != nil:
			refusal = err
		case !d.IsInUse(id, &record.Record, name.Key, d.Retention, isReadable):
			refusal = errcode.New(errcode.Permission, "a grant covers only the current versions in its prefix")
		default:
			evidence.Name, evidence.NameCertificates = name, certificates
			return evidence, nil
		}
	}
	return nil, refusal
}

// FindEvidence answers catalog.EvidenceEndpoint.
func (d *Decision) FindEvidence(request *catalog.EvidenceRequest) (*grant.Evidence, error) {
	switch {
	case request.Segment != segment.ID{}:
		return d.findSegmentGrant(request.Recipient, request.Bucket, request.Segment)
	case request.Scope != segment.Scope{}:
		return d.findGrant(request.Recipient, request.Bucket, grant.Write, slices.Values([]segment.Scope{request.Scope}), nil)
	default:
		return d.findKeyGrant(request.Recipient, request.Bucket, request.Key, grant.Write)
	}
}

func (d *Decision) hasGrants(peer *identity.Peer) bool {
	return peer.Kind == identity.Client && d.HasKeyWithPrefix(schema.MakeBucketPrefix(schema.TableRecipientGrant, peer.Name))
}

// NewBucketFilter returns a function that reports whether peer has any grant in force in a bucket.
func (d *Decision) NewBucketFilter(peer *identity.Peer) func(bucket string) bool {
	hasGrants := d.hasGrants(peer)
	return func(bucket string) bool {
		return hasGrants && d.checkBucket(peer.Name, bucket, grant.AllActions) == nil
	}
}

// NewSegmentFilter returns a function that reports whether isVisible accepts a segment's bucket, or a grant lets peer read it.
func (d *Decision) NewSegmentFilter(peer *identity.Peer, isVisible func(bucket string) bool) func(id segment.ID, bucket string) bool {
	return func(id segment.ID, bucket string) bool {
		if isVisible(bucket) {
			return true
		}
		_, err := d.findSegmentGrant(peer.Name, bucket, id)
		return peer.Kind == identity.Client && err == nil
	}
}

// ListGrants answers catalog.GrantsEndpoint.
func (d *Decision) ListGrants(peer *identity.Peer, request *catalog.ListGrantsRequest) (*catalog.Page[catalog.GrantRecord], error) {
	after, err := hex.DecodeString(request.StartAfter)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "StartAfter is not a grant's ID")
	}
	if err := catalog.ValidateBucketName(request.Bucket); err != nil {
		return nil, err
	}
	records := d.ScanGrants(request.Bucket, after)
	if peer.CanAdminister(request.Bucket) {
		if _, err := d.GetBucketRecord(request.Bucket); err != nil {
			return nil, err
		}
	} else if records = d.scanOwnGrants(peer.Name, request.Bucket, after); records == nil || peer.Kind != identity.Client {
		return nil, peer.RequireGrant(false, "admin", request.Bucket)
	}
	page := new(catalog.Page[catalog.GrantRecord])
	for _, record := range records {
		if page.IsTruncated = len(page.Items) == catalog.MaxListLimit; page.IsTruncated {
			break
		}
		id := record.Signed.Grant.ComputeID()
		record.IsInForce = d.isInForce(record, id)
		page.Items, page.NextStartAfter = append(page.Items, *record), id.String()
	}
	return page, nil
}

func (d *Decision) isInForce(record *catalog.GrantRecord, id grant.ID) bool {
	checked := &record.Signed.Grant
	return record.RevocationSequence == 0 && !d.IsBeingRevoked(checked) &&
		d.Verifier.CheckInForce(checked, id, d.GetSigner(checked.SignerKey).Certificates) == nil
}

// scanOwnGrants is ScanGrants for the unrevoked grants of recipient. It returns nil if there is none in bucket.
func (d *Decision) scanOwnGrants(recipient, bucket string, after []byte) iter.Seq2[[]byte, *catalog.GrantRecord] {
	var ids [][]byte
	for id := range d.ScanRecipientGrants(recipient, bucket, nil) {
		ids = append(ids, id[:])
	}
	if slices.SortFunc(ids, bytes.Compare); ids == nil {
		return nil
	}
	return func(yield func([]byte, *catalog.GrantRecord) bool) {
		for _, id := range ids {
			if bytes.Compare(id, after) > 0 && !yield(id, cmp.Or(d.FindGrant(bucket, grant.ID(id)), new(catalog.GrantRecord))) {
				return
			}
		}
	}
}

// watchActions each allow the change log.
const watchActions = grant.Read | grant.List

// FindWatchStart returns since when grants have let peer watch, without interruption, the keys in bucket that start with prefix.
// It returns 0 if its certificate does. A recipient must not learn the names that were deleted before that time.
func (d *Decision) FindWatchStart(peer *identity.Peer, bucket, prefix string) (catalog.Timestamp, error) {
	refusal := peer.RequireGrant(peer.CanList(bucket), "read or list", bucket)
	if refusal == nil || peer.Kind != identity.Client {
		return 0, refusal
	}
	if err := d.checkListing(peer.Name, &catalog.ListRequest{Bucket: bucket, Prefix: prefix}, watchActions); isNoGrant(err) {
		return 0, refusal
	} else if err != nil {
		return 0, err
	}
	startTime := catalog.Timestamp(math.MaxInt64)
	for id, signed := range d.ScanRecipientGrants(peer.Name, bucket, listCoveringScopes(prefix)) {
		if signed.Grant.Actions&watchActions == 0 || !objectpath.CoversListing(signed.Grant.Prefix, prefix) {
			continue
		}
		record := d.FindGrant(bucket, id)
		if record == nil || !d.isInForce(record, id) {
			continue
		}
		for _, start := range d.ListAccessStarts(id, record) {
			if objectpath.CoversListing(start.Directory, prefix) {
				startTime = min(startTime, start.Time)
			}
		}
	}
	return startTime, nil
}

// listPredecessors returns the grants in force that let the recipient of created watch any keys in its bucket.
func (d *Decision) listPredecessors(created *grant.Grant) (ids []grant.ID) {
	for id, signed := range d.ScanRecipientGrants(created.Recipient, created.Bucket, nil) {
		if signed.Grant.Actions&watchActions != 0 && d.isInForce(&catalog.GrantRecord{Signed: *signed}, id) {
			ids = append(ids, id)
		}
	}
	return ids
}
