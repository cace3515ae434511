package operations

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

func TestLimitedKeysDoTheRoutineWork(t *testing.T) {
	o := startCluster(t)
	o.writeFile("sample.vcf", "chr1 12345 A G\n")
	o.requireSuccess("cluster enrol --dir DIR onc-early --grants onc-1:read")
	o.requireSuccess("cluster enrol --dir DIR onc-offline --grants onc-1:read")
	o.requireSuccess("cluster set-passphrase --dir DIR")
	o.requireSuccess("cluster limited-key add --dir DIR desk --labs onc-* --grants onc-*:admin --out DIR/desk")
	o.requireSuccess("cluster limited-key add --dir DIR other --labs cardiology --grants heart:admin --out DIR/other")
	o.applyConfig()
	o.renameFile("ca.passphrase", "safe")
	o.requireFailure("cluster enrol --dir DIR onc-new --grants onc-1:read", exitUsage, "its key is encrypted")

	const get, atDesk, applyDesk = "get onc-1/sample.vcf - ", " --dir DIR/desk --out DIR", "admin apply-config DIR/desk/ca/cluster.signed"
	o.writeFile("labs.csv", "name,grants\nonc-owner,onc-1:admin\nonc-reader,onc-1:read\nonc-writer,onc-1:read+write\n")
	o.requireSuccess("cluster enrol --inventory DIR/labs.csv" + atDesk)
	o.requireSuccess("cluster enrol cardiology --grants heart:admin --dir DIR/other --out DIR")
	o.requireSuccess("bucket create onc-1 " + getLabFlag("onc-owner"))
	o.requireSuccess("put DIR/sample.vcf onc-1/sample.vcf " + getLabFlag("onc-writer"))
	o.requireSuccess("admin backup-catalog DIR/catalog.backup")

	// A renewal reaches a lab whose own configuration has no limited key.
	o.requireSuccess("cluster renew --all --dir DIR/desk")
	o.requireSuccess("admin publish-certificates DIR/desk/ca/issued")
	o.requireSuccess(get + getLabFlag("onc-early"))
	require.Equal(t, o.readFile("desk/ca/issued/client/onc-early.pem"), o.readFile("clients/onc-early/certificate.pem"))

	// The other key could pose as cardiology, so it gets no access to this bucket without the owner's consent.
	const share = "grant create onc-1 --actions read --expires 1d --to "
	o.requireFailure(share+"cardiology "+getLabFlag("onc-owner"), exitPermission, "--trust-limited-keys")
	o.requireSuccess(share + "cardiology --trust-limited-keys " + getLabFlag("onc-owner"))
	o.requireSuccess(get + getLabFlag("cardiology"))

	reader := o.openLabSession("onc-reader")
	version, err := reader.Catalog.Lookup(t.Context(), "onc-1", "sample.vcf")
	require.NoError(t, err)
	request := &shareapi.ReadRequest{Segment: version.Head.Descriptor.ComputeID(), Ranges: []shareapi.Range{{Length: segment.KeyBlockSize}}}
	countServedShares := func() (count int) {
		for _, server := range reader.Credentials.GetConfig().ListServers() {
			if _, err := shareapi.Read.Call(t.Context(), reader.Transport, server, request); err == nil {
				count++
			}
		}
		return count
	}
	o.requireSuccess("admin wait-healthy")
	require.Equal(t, 75, countServedShares())

	// Neither key knows the other's revocations, and the root key knows none.
	o.requireSuccess("cluster revoke onc-reader --dir DIR/desk")
	o.requireSuccess("cluster set-grants onc-writer --remove onc-1:write --dir DIR/desk")
	o.requireSuccess("cluster set-grants onc-offline --grants onc-1:list --dir DIR/desk")
	o.requireSuccess("cluster revoke cardiology --dir DIR/other")
	o.requireSuccess("admin apply-config DIR/other/ca/cluster.signed")
	const atRoot = " --dir DIR --passphrase-file DIR/safe"
	o.requireSuccess("cluster set-min-dimension 40" + atRoot)
	o.applyConfig()
	require.Contains(t, o.requireSuccess(applyDesk), "in force on 75 of 75 servers")
	require.Zero(t, countServedShares(), "on open connections")
	o.requireSuccess("ls onc-1 " + getLabFlag("onc-offline"))
	requireRevocations := func() {
		t.Helper()
		o.requireFailure(get+getLabFlag("onc-reader"), exitPermission, "revoked")
		o.requireFailure(get+getLabFlag("cardiology"), exitPermission, "revoked")
		o.requireSuccess(get + getLabFlag("onc-writer"))
		o.requireFailure("put DIR/sample.vcf onc-1/new "+getLabFlag("onc-writer"), exitPermission, "grant")
	}
	requireRevocations()
	require.Contains(t, o.requireSuccess("admin audit-log --action revoke"), "subject=client/onc-reader")

	o.restoreCatalogOnEmptyVoters("catalog.backup")
	_, err = reader.Catalog.Lookup(t.Context(), "onc-1", "sample.vcf")
	require.ErrorIs(t, err, errcode.ErrPermission)
	require.Zero(t, countServedShares(), "after the restore")
	requireRevocations()
	require.Contains(t, o.requireSuccess("admin audit-log --action revoke"), "subject=client/onc-reader", "the restored catalog has adopted it")

	// The desk does not know that the root key has excluded a lab since.
	o.writeFile("labs.csv", "name,grants\nonc-first,onc-1:read\nonc-second,onc-1:read\nonc-broad,onc-1:read\n")
	o.requireSuccess("cluster enrol --inventory DIR/labs.csv" + atDesk)
	o.requireSuccess("cluster enrol onc-broad --grants heart:read --out DIR/root-issued" + atRoot)
	o.applyConfig()
	o.requireSuccess("cluster revoke onc-broad onc-first --dir DIR/desk")
	o.requireFailure(applyDesk, exitPermission, "client/onc-broad has no effect")
	o.requireFailure(applyDesk, exitPermission, "client/onc-broad has no effect")
	o.requireSuccess("cluster revoke onc-second --dir DIR/desk")
	require.Contains(t, o.requireSuccess(applyDesk), "Warning: the revocation of client/onc-broad has no effect")
	o.requireFailure(get+getLabFlag("onc-second"), exitPermission, "revoked")

	// The removal of a key ends its labs, and keeps its revocations.
	o.requireSuccess("cluster limited-key remove desk" + atRoot)
	o.requireFailure("admin apply-config DIR/ca/cluster.signed", exitFailure, "would undo a limited key's revocation")
	o.requireSuccess("admin fetch-config DIR/current.signed")
	o.requireSuccess("cluster update-ca DIR/current.signed" + atRoot)
	o.applyConfig()
	o.requireFailure(get+getLabFlag("onc-owner"), exitPermission, "refused this certificate")
	o.requireFailure(get+getLabFlag("onc-reader"), exitPermission, "revoked")
	o.requireSuccess("cluster revoke onc-early --dir DIR/desk")
	o.requireFailure(applyDesk, exitPermission, "has no effect")
}

// restoreCatalogOnEmptyVoters erases the disks of all voters, and follows the runbook of a restore.
func (o operator) restoreCatalogOnEmptyVoters(backupName string) {
	config, err := o.cluster.ReadConfig()
	require.NoError(o, err)
	var voters []string
	for _, voter := range config.InitialVoters {
		voters = append(voters, voter.String())
	}
	require.NoError(o, o.cluster.Kill(o.Context(), voters...))
	require.NoError(o, o.cluster.Wipe(voters...))
	o.requireSuccess("admin restore-catalog --confirm --voters " + strings.Join(voters, ",") + " DIR/" + backupName + " DIR/restore")
	for _, voter := range voters {
		require.NoError(o, os.MkdirAll(o.getPath("servers/"+voter+"/data"), 0o700))
		o.writeFile("servers/"+voter+"/data/"+consensus.RestoreFileName, o.readFile("restore"))
	}
	o.requireSuccess("dev start --dir DIR")
	o.requireSuccess("admin accept-lost-commits --confirm --timeout 2m")
}
