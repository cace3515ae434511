package clusterrules

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
)

// CreateGrant trusts the leader's check of the signature. Share servers repeat that.
func (t *Rules) CreateGrant(request *catalog.CreateGrantRequest) error {
	created, now := &request.Signed.Grant, t.Counters.Time.ToTime()
	bucket, err := t.GetBucketRecord(created.Bucket)
	if err != nil {
		return err
	}
	id, lifetime, bucketCount, recipientCount := created.ComputeID(), created.GetExpiry().Sub(now), 0, 0
	t.LoadRecord(schema.MakeGrantCountKey(created.Bucket), &bucketCount)
	unrevokedCount := 0
	for _, other := range t.ScanRecipientGrants(created.Recipient, created.Bucket, nil) {
		unrevokedCount++
		if unrevokedCount == grant.MaxRecipientRecordCount && t.HasFormat6() {
			return errcode.New(errcode.Quota, "%s has reached its limit of %d grants in bucket %q, those that expired within %s included; create fewer and longer ones",
				created.Recipient, grant.MaxRecipientRecordCount, created.Bucket, grant.ExpiryMargin)
		}
		if other.Grant.GetExpiry().After(now) {
			recipientCount++
		}
	}
	switch {
	case t.FindGrant(created.Bucket, id) != nil:
		return errcode.New(errcode.Exists, "grant %s already exists", id)
	case lifetime <= 0 || lifetime > grant.MaxLifetime:
		return errcode.New(errcode.Invalid, "the grant expires at %s; expected a time within 10 years after the catalog's clock, %s",
			created.GetExpiry().Format(time.RFC3339), now.Format(time.RFC3339))
	case bucketCount >= grant.MaxBucketGrantCount:
		return errcode.New(errcode.Quota, "bucket %q has reached its limit of %d unexpired grants, revoked ones included", created.Bucket, grant.MaxBucketGrantCount)
	case recipientCount >= grant.MaxRecipientGrantCount:
		return errcode.New(errcode.Quota, "%s has reached its limit of %d grants in bucket %q; revoke some, and grant a shorter prefix",
			created.Recipient, grant.MaxRecipientGrantCount, created.Bucket)
	}
	if bucket.RevokedThrough != nil {
		bucket.RevokedThrough = nil
		t.StoreRecord(schema.MakeNameKey(schema.TableBucket, bucket.Name), bucket)
	}
	t.storeSigner(request.Certificates)
	if err := t.checkNotWithdrawing(request); err != nil {
		return err
	}
	t.inheritAccessStarts(id, created)
	t.StoreRecord(schema.MakeGrantCountKey(created.Bucket), bucketCount+1)
	t.StoreRecord(schema.MakeGrantKey(created.Bucket, id), &catalog.GrantRecord{Signed: request.Signed, Creator: t.Request.Caller, CreatedAt: t.Counters.Time})
	t.StoreRecord(schema.MakeRecipientGrantKey(created), &request.Signed)
	t.GrantGeneration++
	t.ScheduleTask(t.Counters.Clock+lifetime+grant.ExpiryMargin, &schema.Task{Grant: new(created.GetRevocation())})
	t.AppendAudit(catalog.AuditCreateGrant, created.Bucket, created.Prefix,
		fmt.Sprintf("id=%s to=%s actions=%s expires_at=%s", id, created.Recipient, created.Actions, created.GetExpiry().Format(time.RFC3339)))
	return nil
}

// storeSigner keeps the newest certificate of a key, and returns that key.
func (t *Rules) storeSigner(certificates [][]byte) identity.PublicKey {
	signer, key, err := identity.ParseSigner(certificates)
	if err == nil && signer.Serial > t.GetSigner(key).Serial {
		t.revokeUnauthorizedGrants(key, signer)
		t.StoreRecord(schema.MakeSignerKey(key), &schema.SignerRecord{Serial: signer.Serial, Certificates: certificates})
		t.GrantGeneration++
	}
	return key
}

// revokeUnauthorizedGrants revokes the grants of key in each bucket whose admin permission does not continue from the key's stored
// certificate to renewed: it is withdrawn now, or has ended by time. A later certificate with that permission would otherwise bring them back.
func (t *Rules) revokeUnauthorizedGrants(key identity.PublicKey, renewed *identity.Peer) {
	previous, _, err := identity.ParseSigner(t.GetSigner(key).Certificates)
	if err != nil {
		return
	}
	now := t.Counters.Time.ToTime()
	// formerGrants are those under which key may have signed, and presentGrants those that its stored certificate still has.
	formerGrants := previous.GetGrantsAt(time.Time{})
	presentGrants := previous.GetGrantsAt(now)
	renewedGrants := renewed.GetGrantsAt(now)
	namedBuckets := slices.Collect(maps.Keys(formerGrants))
	if !t.HasFormat6() {
		formerGrants = presentGrants
		namedBuckets = slices.Collect(maps.Keys(previous.Grants))
	} else if now.After(previous.NotAfter) {
		presentGrants = nil
	}
	isWithdrawn := func(bucket string) bool {
		return formerGrants.CanAdminister(bucket) && (!presentGrants.CanAdminister(bucket) || !renewedGrants.CanAdminister(bucket))
	}
	if !slices.ContainsFunc(namedBuckets, isWithdrawn) {
		return
	}
	if t.HasFormat6() {
		for _, grants := range []identity.Grants{presentGrants, renewedGrants} {
			namedBuckets = slices.AppendSeq(namedBuckets, maps.Keys(grants))
		}
		t.startWithdrawal(key, namedBuckets, isWithdrawn)
		return
	}
	prefix := schema.MakeKey(schema.TableBucket)
	for _, bucket := range queries.ScanRecords[schema.BucketRecord](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
		if !isWithdrawn(bucket.Name) {
			continue
		}
		for _, record := range t.ScanGrants(bucket.Name, nil) {
			if record.Signed.Grant.SignerKey == key {
				t.revokeRecord(record)
			}
		}
	}
}

// renewSigner lets the grants and names of a key outlast the certificate under which it signed them.
func (t *Rules) renewSigner(certificatePEM []byte) {
	chain, err := identity.ParseCertificates(certificatePEM)
	if err != nil {
		return
	}
	// A limited key can certify the public key of another key's lab, but not that lab's name.
	previous, _, previousErr := identity.ParseSigner(t.GetSigner(identity.GetPublicKey(chain[0])).Certificates)
	if renewed, err := identity.ParseClaims(chain[0]); err == nil && previousErr == nil && renewed.GetSubject() == previous.GetSubject() {
		t.storeSigner(identity.EncodeSignerChain(chain))
	}
}

func (t *Rules) RevokeGrant(revocation *grant.Revocation) error {
	record := t.FindGrant(revocation.Bucket, revocation.ID)
	if record == nil {
		return catalog.NewUnknownGrantError(revocation.Bucket, revocation.ID)
	}
	t.revokeRecord(record)
	return nil
}

// RevokeBucketGrants keeps the grants of a deleted bucket from applying to a later one of its name. It visits up to budget of them, and
// reports whether none is left. The caller stores or deletes bucket.
func (t *Rules) RevokeBucketGrants(bucket *schema.BucketRecord, budget int) bool {
	for key, record := range t.ScanGrants(bucket.Name, bucket.RevokedThrough) {
		if budget == 0 {
			return false
		}
		t.revokeRecord(record)
		bucket.RevokedThrough = slices.Clone(key[len(key)-len(grant.ID{}):])
		budget--
	}
	return true
}

func (t *Rules) revokeRecord(record *catalog.GrantRecord) {
	if record.RevocationSequence != 0 {
		return
	}
	revoked := &record.Signed.Grant
	revocation := revoked.GetRevocation()
	record.RevocationSequence = t.AllocateSequence()
	// The sender of an explicit revocation stores it on the servers. The map makes them copy any other, so that it outlasts a restore.
	if t.HasFormat6() && (t.Request == nil || t.Request.Mutation.RevokeGrant == nil) {
		t.EditCluster().Map.RevocationSequence = record.RevocationSequence
	}
	t.StoreRecord(schema.MakeGrantKey(revoked.Bucket, revocation.ID), record)
	t.StoreRecord(schema.MakeKey(schema.TableRevocation, record.RevocationSequence), &revocation)
	t.DeleteRecord(schema.MakeRecipientGrantKey(revoked))
	t.GrantGeneration++
	t.AppendAudit(catalog.AuditRevokeGrant, revoked.Bucket, revoked.Prefix, fmt.Sprintf("id=%s to=%s", revocation.ID, revoked.Recipient))
}

// ForgetGrant deletes the records of an expired grant.
func (t *Rules) ForgetGrant(expired *grant.Revocation) {
	record, bucketCount := t.FindGrant(expired.Bucket, expired.ID), 0
	if record == nil {
		return
	}
	t.DeleteRecord(schema.MakeGrantKey(expired.Bucket, expired.ID))
	if t.HasFormat6() {
		t.DeleteRecord(schema.MakeAccessStartKey(expired.Bucket, expired.ID))
	}
	t.GrantGeneration++
	if record.RevocationSequence != 0 {
		t.DeleteRecord(schema.MakeKey(schema.TableRevocation, record.RevocationSequence))
	} else {
		t.DeleteRecord(schema.MakeRecipientGrantKey(&record.Signed.Grant))
	}
	if t.LoadRecord(schema.MakeGrantCountKey(expired.Bucket), &bucketCount); bucketCount > 1 {
		t.StoreRecord(schema.MakeGrantCountKey(expired.Bucket), bucketCount-1)
	} else {
		t.DeleteRecord(schema.MakeGrantCountKey(expired.Bucket))
	}
}

// SuspendGrants makes voters refuse every grant of a restored state until MergeRevocations is complete.
func (t *Rules) SuspendGrants() {
	if t.HasKeyWithPrefix(schema.MakeKey(schema.TableRecipientGrant)) {
		t.StoreRecord(schema.RevocationSurveyKey, true)
		t.GrantGeneration++
	}
}

func (t *Rules) MergeRevocations(survey *commands.RevocationSurvey) {
	for _, revocation := range survey.Revocations {
		if record := t.FindGrant(revocation.Bucket, revocation.ID); record != nil {
			t.revokeRecord(record)
		}
	}
	if survey.IsComplete && survey.RestoreEpoch == t.Cluster.Map.RestoreEpoch {
		t.DeleteRecord(schema.RevocationSurveyKey)
	}
}

// AddNames never replaces the statement of a segment's writer, which needs no certificate.
func (t *Rules) AddNames(request *catalog.AddNamesRequest) {
	signerKey := t.storeSigner(request.Certificates)
	for _, name := range request.Names {
		nameCount := t.CountKeys(schema.MakeSegmentNameKey(name.ID))
		key := schema.MakeSignedNameKey(name.ID, name.Key)
		if record := t.FindSegment(name.ID); record != nil && record.Record.Descriptor.Bucket == request.Bucket &&
			(nameCount <= catalog.MaxReferenceCount || t.LoadRecord(key, new(grant.Name))) {
			t.StoreRecord(key, &grant.Name{Key: name.Key, Proof: name.Signature, SignerKey: &signerKey})
		}
	}
}

// storeWrittenName stores the statement with which the request's writer has named the new segment id.
func (t *Rules) storeWrittenName(id segment.ID, written *catalog.WrittenSegment) {
	if len(written.NameProof) > 0 {
		t.StoreRecord(schema.MakeSegmentNameKey(id), &grant.Name{Key: t.Request.Mutation.DescribeAccess().Key, Proof: written.NameProof})
	}
}
