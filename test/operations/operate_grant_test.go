package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/transport"
)

// hostProblemPattern matches the findings of coset doctor that describe the machine on which the test runs.
var hostProblemPattern = regexp.MustCompile(`(?m)^(low disk space|slow disk or process): `)

// checkOperateCommands needs the file private/sample.vcf. The tests of fleet changes run the other runbooks with the same grant.
func checkOperateCommands(o operator) {
	flag := " " + getLabFlag("on-call")
	require.Contains(o, o.requireSuccess("status --check"+flag), "shares 18")
	result := devclustertest.RunCommand(o, o.cluster, o.expandLine("doctor --bundle DIR/support.zip"+flag)...)
	hostProblemCount := len(hostProblemPattern.FindAllString(result.Stdout, -1))
	require.Contains(o, result.Stdout, fmt.Sprintf("Checked 75 servers; problems: %d\n", hostProblemCount), result.Stderr)
	require.Equal(o, min(1, hostProblemCount), result.ExitCode, result.Stderr)
	require.FileExists(o, filepath.Join(o.cluster.GetDirectory(), "support.zip"))
	for _, line := range []string{
		"wait-healthy", "can-stop g02s03", "repair limit 100MB", "repair limit 0", "repair show", "scrub", "list-unreadable", "usage",
		"quota reader 2TiB", "audit-log", "publish-certificates DIR/ca/issued", "certificates --pending", "fetch-config DIR/current.signed",
		"backup-catalog DIR/catalog.backup", "retired-disks", "confirm-audit-export 1",
	} {
		o.requireSuccess("admin " + line)
	}
	for _, line := range []string{
		"get private/sample.vcf -", "stat private/sample.vcf", "ls private", "put DIR/sample.vcf private/sample.vcf", "rm private/sample.vcf",
		"rm --purge private/sample.vcf", "rewrite private/sample.vcf", "undelete private/sample.vcf", "bucket delete private",
		"bucket versioning private on --expire-after 1s", "admin check private/sample.vcf", "admin recover-catalog --confirm",
		"admin restore-catalog DIR/catalog.backup DIR/catalog-restore --confirm", "admin release-lost-shares --confirm",
	} {
		o.requireFailure(line+flag, exitPermission, "grant")
	}
	require.NoFileExists(o, o.getPath("catalog-restore"))
}

// A new kind of mutation needs an administrator until it is listed here.
func TestOperateGrantAllowsOnlyListedMutations(t *testing.T) {
	peer := identity.NewClientPeer("on-call", identity.Grants{identity.AllBuckets: identity.Operate})
	var allowed []string
	for field := range reflect.TypeFor[catalog.Mutation]().Fields() {
		if field.Type.Kind() != reflect.Pointer {
			continue
		}
		var mutation catalog.Mutation
		reflect.ValueOf(&mutation).Elem().FieldByIndex(field.Index).Set(reflect.New(field.Type.Elem()))
		if mutation.Abandon != nil {
			mutation.Abandon.Descriptors = []segment.Descriptor{{Writer: peer.Name, Bucket: "genomes"}}
		}
		if mutation.Authorize(&peer) == nil {
			allowed = append(allowed, field.Name)
		}
	}
	require.ElementsMatch(t, []string{
		"ApplyConfig", "SetGroupState", "SetRepairLimits", "SetQuota", "PublishCertificates", "ConfirmDisksDestroyed", "ConfirmAuditExport", "RecordScrubRequest",
		"RequestRenewal",
	}, allowed)
}

// The operator knows every segment ID, as from a backup, and sends requests that no command would.
func TestOperateGrantReadsAndDeletesNoShare(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 1, 50_000)
		cluster.WaitUntilHealthy()
		lab := cluster.NewLab(clustertest.LabOptions{Name: "on-call", Grants: "operate"})
		onCall := lab.OpenSession()
		clusterMap, err := onCall.Catalog.RefreshMap(t.Context())
		require.NoError(t, err)
		page, err := onCall.Catalog.ListPlacementSegments(t.Context(), clusterMap.Placements[0].ID, 0, 0)
		require.NoError(t, err)
		id, descriptor := page.Entries[0].ID, page.Entries[0].Descriptor

		read := &shareapi.ReadRequest{Segment: id, Ranges: []shareapi.Range{{Length: segment.KeyBlockSize}}}
		for _, server := range cluster.GetConfig().ListServers() {
			for _, message := range []transport.Message{
				shareapi.Read.NewMessage(read, nil), shareapi.ReadDigest.NewMessage(read, nil),
				shareapi.ReportCorrupt.NewMessage(&shareapi.ReportCorruptRequest{Segment: id}, nil),
				shareapi.Write.NewMessage(&shareapi.WriteRequest{Descriptor: descriptor}, nil),
				repair.PrepareEndpoint.NewMessage(new(repair.Job), nil), repair.ConnectEndpoint.NewMessage(new(repair.Plan), nil),
				repair.RunEndpoint.NewMessage(new(repair.RunRequest), nil), repair.DeliverEndpoint.NewMessage(new(repair.Delivery), nil),
			} {
				_, err := onCall.Transport.Call(t.Context(), server, message)
				require.ErrorIs(t, err, errcode.ErrPermission, "method %#x of %s", message.Method, server)
			}
		}
		require.ElementsMatch(t, operatorMethods, listOperatorMethods(t, cluster, onCall))

		certificate, err := os.ReadFile(strings.Replace(lab.ConfigPath, "client.toml", "certificate.pem", 1))
		require.NoError(t, err)
		self := onCall.Credentials.GetSelf()
		genuine := catalog.PublishedCertificate{Subject: self.GetSubject(), Serial: self.Serial, NotAfter: catalog.Timestamp(self.NotAfter.UnixNano()), PEM: certificate}
		forged := []catalog.PublishedCertificate{genuine, genuine, genuine}
		forged[0].Subject, forged[1].Serial, forged[2].PEM = "client/admin", 1<<63, []byte("text")
		for published := range slices.Chunk(forged, 1) {
			require.ErrorIs(t, onCall.Catalog.PublishCertificates(t.Context(), published), errcode.ErrInvalid)
		}
		require.NoError(t, onCall.Catalog.PublishCertificates(t.Context(), []catalog.PublishedCertificate{genuine}))

		time.Sleep(10 * time.Second)
		require.Equal(t, 18, cluster.FetchReport().FileSurvivableLosses)
		clienttest.RequireObjects(t, client, objects)
	})
}

// operatorMethods are the RPCs that the operate grant opens.
var operatorMethods = []transport.Method{
	shareapi.Probe.Method, membership.Inspect.Method, repair.StatisticsEndpoint.Method,
	transport.RepairMethods + 9, transport.RepairMethods + 0x21, // the start of a scrub, and its findings
	catalog.StatusEndpoint.Method, catalog.IndexEndpoint.Method, catalog.ReferencesEndpoint.Method, catalog.AuditEndpoint.Method,
	catalog.StartBackupEndpoint.Method, catalog.MarkBackupEndpoint.Method, catalog.BackupChunkEndpoint.Method, catalog.CertificateEndpoint.Method, catalog.CertificatesEndpoint.Method,
	catalog.SupersededEndpoint.Method,
}

// listOperatorMethods returns the methods that refuse an empty request of a lab, but not that of onCall.
func listOperatorMethods(t *testing.T, cluster *clustertest.Cluster, onCall *session.Session) (methods []transport.Method) {
	lab, leader := cluster.NewLab(clustertest.LabOptions{Grants: "other:read"}).OpenSession(), cluster.WaitForLeader()
	isRefused := func(caller *session.Session, method transport.Method) bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		response, err := caller.Transport.Call(ctx, leader, transport.Message{Method: method, Priority: transport.Interactive, Header: codec.Marshal(nil)})
		response.Body.Release()
		return errors.Is(err, errcode.ErrPermission)
	}
	for method := range transport.Method(0x1000) {
		if isRefused(lab, method) && !isRefused(onCall, method) {
			methods = append(methods, method)
		}
	}
	return methods
}
