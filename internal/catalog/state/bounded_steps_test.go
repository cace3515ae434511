package state

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
)

// issueSignerChain returns a certificate of the lab "owner" for key.
func (h *harness) issueSignerChain(key identity.PublicKey, serial uint64, grants string) [][]byte {
	parsed, err := identity.ParseGrants(grants)
	require.NoError(h, err)
	peer := identity.NewClientPeer("owner", parsed)
	peer.Serial = serial
	peer.NotAfter = time.Now().Add(time.Hour)
	certificatePEM, err := h.identities.Authority.IssueCertificate(peer, ed25519.PublicKey(key[:]))
	require.NoError(h, err)
	chain, err := identity.ParseCertificates(certificatePEM)
	require.NoError(h, err)
	return identity.EncodeSignerChain(chain)
}

func TestWorkIsBoundedWhenASignerOfManyGrantsLosesAdmin(t *testing.T) {
	skipLargeStateIfShort(t)
	t.Parallel()
	const grantCount, maxReadCount = 12_000, 10_000 + smallWork
	for _, formerGrants := range []string{testBucket + ":admin,other:admin", "*:admin"} {
		h := newHarness(t)
		h.requireCode(errcode.OK, catalog.Mutation{CreateBucket: &catalog.CreateBucketRequest{Name: "other"}})
		key := identity.PublicKey{1}
		makeCreation := func(bucket string, certificates [][]byte) *commands.Command {
			command := h.makeGrantCommand("lab")
			request := command.Request.Mutation.CreateGrant
			request.Signed.Grant.Bucket = bucket
			request.Signed.Grant.SignerKey = key
			request.Certificates = certificates
			return command
		}
		former := h.issueSignerChain(key, 1, formerGrants)
		require.NoError(t, h.applyCommand(makeCreation("other", former)).GetError())
		var stored *grant.Grant
		h.storeRecords(grantCount, func(index int) ([]byte, any) {
			stored = &grant.Grant{Bucket: testBucket, Recipient: fmt.Sprint("lab", index), SignerKey: key}
			return schema.MakeGrantKey(testBucket, stored.ComputeID()), &catalog.GrantRecord{Signed: grant.Signed{Grant: *stored}}
		})

		require.NoError(t, h.requireBoundedCommand(maxReadCount, makeCreation("other", h.issueSignerChain(key, 2, "other:admin"))).GetError())
		require.True(t, h.IsBeingRevoked(stored))
		regained := h.issueSignerChain(key, 3, formerGrants)
		require.True(t, h.requireBoundedCommand(maxReadCount, makeCreation(testBucket, regained)).IsUnfinished)
		require.True(t, h.IsBeingRevoked(stored), "a later certificate with the permission must not bring a grant back")

		h.requireBoundedTicks(maxReadCount, time.Nanosecond)
		require.Equal(t, grantCount, h.countRecords(schema.TableRevocation))
		require.Zero(t, h.countRecords(schema.TableWithdrawal))
		require.NoError(t, h.requireBoundedCommand(smallWork, makeCreation(testBucket, regained)).GetError())
		require.Equal(t, 3, h.countRecords(schema.TableRecipientGrant))
	}
}

func TestUploadRefusesPiecesBeyondItsLimit(t *testing.T) {
	h := newHarness(t)
	reference := h.createUpload("key")
	extent := h.newExtent(reference)
	registerPart := func(expected errcode.Code, number int) {
		part := extent.appendPart(number, 10)
		h.requireCode(expected, extent.makeExtension(part))
	}
	registerPart(errcode.OK, 1)
	registerPart(errcode.OK, 1)
	registerPart(errcode.OK, 2)
	_, upload, err := h.GetUnfinishedUpload(&reference)
	require.NoError(t, err)
	require.Equal(t, 2, upload.PieceCount, "a replaced part no longer counts")

	upload.PieceCount = catalog.MaxUploadPieceCount - 1
	h.storeRecords(1, func(int) ([]byte, any) { return upload.MakeKey(), upload })
	registerPart(errcode.OK, 3)
	registerPart(errcode.Quota, 4)
}

func TestWorkIsBoundedWhenARestoreMergesAMultipartVersionOfALongHistory(t *testing.T) {
	skipLargeStateIfShort(t)
	t.Parallel()
	h := newLockHarness(t)
	for range 3 * smallWork {
		h.commitKey("key", 1)
	}
	backup := h.log
	h.requireCode(errcode.OK, h.prepareCompletion("key"))
	id := h.lockKey("key", lockTestDay)
	copied := copiedLockLog{}
	h.copyLockLog(copied)
	h.restoreLog(backup)
	h.mergeLocks(copied)
	requireWorkBelow(t, smallWork, h.machine.lastWork, "the merge")
	require.Equal(t, id, catalog.GetTag(h.FindObject(testBucket, "key").Head))
}
