package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func TestAccessControl(t *testing.T) {
	o := startCluster(t)
	o.writeFile("labs.csv", "name,grants\nowner,private:admin\nreader,private:read\nother,genomes:read+write\n")
	o.writeFile("sample.vcf", "chr1 12345 A G\n")
	o.requireSuccess("cluster enrol --dir DIR --inventory DIR/labs.csv")
	o.requireSuccess("bucket create private " + getLabFlag("owner"))
	o.requireSuccess("put DIR/sample.vcf private/sample.vcf " + getLabFlag("owner"))
	o.requireSuccess("admin wait-healthy")
	const get = "get private/sample.vcf - "

	t.Run("grants", func(t *testing.T) {
		o := operator{T: t, cluster: o.cluster}
		require.Equal(t, "chr1 12345 A G\n", o.requireSuccess(get+getLabFlag("reader")))
		for _, line := range []string{get, "ls private ", "stat private/sample.vcf ", "rm private/sample.vcf ", "put DIR/sample.vcf private/new ", "bucket delete private ", "bucket create third "} {
			o.requireFailure(line+getLabFlag("other"), exitPermission, "grant")
		}
		o.requireFailure("put DIR/sample.vcf private/new "+getLabFlag("reader"), exitPermission, "grant")
		o.requireFailure("rm private/sample.vcf "+getLabFlag("reader"), exitPermission, "grant")
		for _, line := range []string{"admin repair pause ", "admin drain g00 ", "admin apply-config DIR/ca/cluster.signed "} {
			o.requireFailure(line+getLabFlag("owner"), exitPermission, "grant")
		}
	})

	t.Run("operate", func(t *testing.T) { checkOperateCommands(operator{T: t, cluster: o.cluster}.enrolOnCall()) })

	t.Run("shares", func(t *testing.T) {
		o := operator{T: t, cluster: o.cluster}
		reader, other := o.openLabSession("reader"), o.openLabSession("other")
		version, err := reader.Catalog.Lookup(t.Context(), "private", "sample.vcf")
		require.NoError(t, err)
		request := &shareapi.ReadRequest{Segment: version.Head.Descriptor.ComputeID(), Ranges: []shareapi.Range{{Length: segment.KeyBlockSize}}}
		readShare := func(client *transport.Client) error {
			_, err := shareapi.Read.Call(t.Context(), client, topology.ServerID{Group: 1, Slot: 1}, request)
			return err
		}
		require.NoError(t, readShare(reader.Transport))
		require.ErrorIs(t, readShare(other.Transport), errcode.ErrPermission)

		settings, err := config.LoadServer(o.getPath("servers/g01s02/server.toml"))
		require.NoError(t, err)
		credentials, err := settings.LoadCredentials()
		require.NoError(t, err)
		neighbor := transport.NewClient(transport.ClientOptions{Credentials: credentials})
		defer neighbor.Close()
		require.ErrorIs(t, readShare(neighbor), errcode.ErrPermission)
		_, err = catalogclient.NewClient(neighbor, credentials).Lookup(t.Context(), "private", "sample.vcf")
		require.ErrorIs(t, err, errcode.ErrPermission)
		// This process has a server's key, but not its address.
		_, err = repair.PrepareEndpoint.Call(t.Context(), neighbor, topology.ServerID{Group: 1, Slot: 1}, new(repair.Job))
		require.ErrorContains(t, err, "the configured address of server g01s02 has not confirmed its connection")

		// The revoked lab has an open connection, and a configuration that lacks the revocation.
		o.requireSuccess("cluster revoke --dir DIR reader")
		o.applyConfig()
		require.Error(t, readShare(reader.Transport))
		o.requireFailure(get+getLabFlag("reader"), exitPermission, "revoked")
	})

	t.Run("withdrawn grant", func(t *testing.T) {
		o := operator{T: t, cluster: o.cluster}
		earlier, err := os.ReadFile(o.getPath("clients/other/certificate.pem"))
		require.NoError(t, err)
		o.requireSuccess("cluster set-grants --dir DIR other --grants genomes:read --out DIR/changed")
		o.applyConfig()
		owner := o.openLabSession("owner")
		_, err = owner.Catalog.RefreshMap(t.Context())
		require.NoError(t, err)
		_, err = owner.Credentials.VerifyCertificate(earlier)
		require.ErrorContains(t, err, "revoked")
		o.requireSuccess("ls genomes " + getLabFlag("other"))
		o.requireFailure("put DIR/sample.vcf genomes/new "+getLabFlag("other"), exitPermission, "grant")
		require.Contains(t, o.requireSuccess("admin audit-log --action revoke"), "subject=client/other")
		require.Contains(t, o.requireSuccess("admin audit-log --action set-grants"), "lab=other added= removed=genomes:write grants=genomes:read")

		// No certificate of this lab was published before the change.
		o.requireSuccess("cluster enrol --dir DIR newcomer --grants genomes:read")
		o.requireSuccess("cluster set-grants --dir DIR newcomer --add operate")
		o.applyConfig()
		o.requireSuccess("cluster renew --dir DIR newcomer")
		o.applyConfig()
		records := o.requireSuccess("admin audit-log --action set-grants")
		require.Contains(t, records, "lab=newcomer added=operate removed= grants=operate,genomes:read")
		require.Equal(t, 1, strings.Count(records, "lab=newcomer"), "a renewal changes no grant")
	})

	t.Run("expired", func(t *testing.T) {
		o := operator{T: t, cluster: o.cluster}
		o.requireSuccess("cluster enrol --dir DIR visitor --grants private:read --lifetime 1ms")
		o.requireFailure(get+getLabFlag("visitor"), exitPermission, "expired")
		o.requireSuccess("cluster renew --dir DIR visitor --lifetime 90d")
		o.requireSuccess(get + getLabFlag("visitor"))
	})

	t.Run("foreign CA", func(t *testing.T) {
		o := operator{T: t, cluster: o.cluster}
		signed, err := o.cluster.ReadConfig()
		require.NoError(t, err)
		o.writeInventory("same-addresses.csv", signed.Groups...)
		o.requireSuccess("cluster init --dir DIR/foreign --inventory DIR/same-addresses.csv")
		const foreignFlag = "--timeout 2s --config DIR/foreign/clients/admin/client.toml"
		o.requireFailure(get+foreignFlag, exitPermission, "cluster's CA")

		o.renameFile("clients/owner/cluster.signed", "foreign/clients/admin/cluster.signed")
		o.requireFailure(get+foreignFlag, exitPermission, "cluster's CA")
		o.requireFailure("admin apply-config DIR/foreign/ca/cluster.signed", exitPermission, "not trusted")
	})
}

func getLabFlag(name string) string { return "--config DIR/clients/" + name + "/client.toml" }

func (o operator) openLabSession(name string) *session.Session {
	settings, err := config.LoadClient(o.getPath(filepath.Join("clients", name, "client.toml")))
	require.NoError(o, err)
	connection, err := session.Open(settings)
	require.NoError(o, err)
	o.Cleanup(connection.Close)
	return connection
}
