package operations

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/wait"
)

var (
	enrolledLabCount = flag.Int("enrolled-labs", 400, "number of labs that TestCertificatesNeedNoDelivery enrols")
	runningLabCount  = flag.Int("running-labs", 4, "number of those that write and read throughout")
)

// TestCertificatesNeedNoDelivery sends every certificate after the first to a directory that nobody reads.
func TestCertificatesNeedNoDelivery(t *testing.T) {
	const undelivered = " --dir DIR --out DIR/undelivered"
	o := startCluster(t)
	inventory := "name,grants\nidle,genomes:read\nsharing,genomes:read own:admin\nwithdrawn,genomes:read\n"
	for index := range *enrolledLabCount {
		inventory += fmt.Sprintf("lab%d,genomes:read+write\n", index)
	}
	o.writeFile("labs.csv", inventory)
	o.requireSuccess("cluster enrol --dir DIR --inventory DIR/labs.csv")
	o.requireSuccess("cluster enrol --dir DIR expired --grants genomes:read --lifetime 1ms")
	o.requireSuccess("cluster enrol --dir DIR expiring --grants genomes:read --lifetime 7d")
	require.Contains(t, devclustertest.RunCommand(o, o.cluster, o.expandLine("ls "+getLabFlag("expiring"))...).Stderr, "certificate expires on")
	o.requireFailure("ls "+getLabFlag("expired"), exitPermission, "expired")
	o.requireSuccess("admin publish-certificates DIR/ca/issued")
	require.Contains(t, devclustertest.RunCommand(o, o.cluster, "doctor").Stdout, "lab certificate expires within 30 days: expiring (")
	stopLabs := o.startLabs(*runningLabCount)

	require.Contains(t, o.requireSuccess("cluster renew --all"+undelivered), "Not extended: expired")
	o.requireSuccess("admin publish-certificates DIR/ca/issued")
	o.requireFailure("ls "+getLabFlag("expired"), exitPermission, "expired")
	o.requireSuccess("cluster renew --permanent expired expiring" + undelivered)
	o.requireSuccess("admin publish-certificates DIR/ca/issued")
	o.waitUntilInstalled()
	for _, name := range []string{"expired", "expiring"} {
		require.Empty(t, devclustertest.RunCommand(o, o.cluster, o.expandLine("ls "+getLabFlag(name))...).Stderr)
		require.NotContains(t, o.requireSuccess("admin certificates --pending"), "client/"+name+"\n")
	}
	o.requireFailure("admin quota misspelt 1TB", exitNotFound, "knows no lab")
	o.requireSuccess("admin quota idle 1TB")

	o.requireSuccess("bucket create own " + getLabFlag("sharing"))
	require.Contains(t, o.requireSuccess("cluster set-grants sharing --remove genomes:read --dry-run"+undelivered), "loses: genomes:read\n")
	o.requireSuccess("cluster set-grants sharing --remove genomes:read" + undelivered)
	o.requireSuccess("cluster revoke --dir DIR withdrawn")
	o.applyConfig()
	o.requireSuccess("ls own " + getLabFlag("sharing"))
	o.requireFailure("ls genomes "+getLabFlag("sharing"), exitPermission, "grant")
	o.requireFailure("ls genomes "+getLabFlag("withdrawn"), exitPermission, "revoked")
	o.requireSuccess("cluster set-grants sharing --add genomes:write" + undelivered)
	o.requireSuccess("admin publish-certificates DIR/ca/issued")
	o.requireSuccess("put DIR/labs.csv genomes/shared " + getLabFlag("sharing"))
	o.requireSuccess("cluster set-grants sharing --add genomes:read --lifetime 1h" + undelivered)
	o.requireSuccess("admin publish-certificates DIR/ca/issued")
	o.requireSuccess("get genomes/shared - " + getLabFlag("sharing"))
	o.requireSuccess("cluster set-grants sharing --add genomes:read --lifetime 1ms" + undelivered)
	o.applyConfig()
	o.requireFailure("get genomes/shared - "+getLabFlag("sharing"), exitPermission, "grant")
	o.requireSuccess("ls own " + getLabFlag("sharing"))
	require.Contains(t, o.requireSuccess("admin audit-log --action set-grants"), "lab=sharing timed_grants=[genomes:read until ")

	o.requireSuccess("cluster rotate-ca begin --dir DIR")
	o.applyConfig()
	o.requireSuccess("dev stop --dir DIR g01s03")
	o.requireSuccess("cluster renew --all" + undelivered)
	o.requireSuccess("admin publish-certificates DIR/ca/issued")
	o.waitUntilInstalled("server/g01s03")
	o.requireSuccess("cluster rotate-ca finish --dir DIR")
	o.applyConfig()
	// These two missed the whole rotation, and hold certificates of the retired CA.
	o.requireSuccess("dev start --dir DIR g01s03")
	o.requireSuccess("ls genomes " + getLabFlag("idle"))
	o.requireFailure("ls genomes "+getLabFlag("withdrawn"), exitPermission, "revoked")
	o.waitUntilInstalled()
	o.requireSuccess("dev stop --dir DIR g01s03")
	o.requireSuccess("dev start --dir DIR g01s03")
	stopLabs()
}

// waitUntilInstalled waits until every server but the exceptions, and every running lab, has installed its published certificate.
func (o operator) waitUntilInstalled(exceptions ...string) {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		pending := devclustertest.RequireSuccess(o, o.cluster, "admin", "certificates", "--pending")
		require.Contains(o, pending, fmt.Sprintf("client/lab%d\n", *runningLabCount), "a lab that has never run")
		isDone := strings.Count(pending, "server/") == len(exceptions)
		for index := range *runningLabCount {
			isDone = isDone && !strings.Contains(pending, fmt.Sprintf("client/lab%d\n", index))
		}
		if isDone {
			return
		}
		require.True(o, time.Now().Before(deadline), "still pending:\n%.2000s", pending)
	}
}

// startLabs has labs write and read with their own clients. The returned function stops them, and fails if a request did.
func (o operator) startLabs(count int) (stop func()) {
	ctx, cancel := context.WithCancel(o.Context())
	var labs errgroup.Group
	var operationCount atomic.Int64
	for index := range count {
		name := fmt.Sprint("lab", index)
		client, err := coset.Open(ctx, o.getPath("clients/"+name+"/client.toml"), coset.Options{Timeout: 2 * time.Minute})
		require.NoError(o, err)
		labs.Go(func() error {
			defer client.Close()
			for ; wait.Sleep(ctx, 200*time.Millisecond) == nil; operationCount.Add(2) {
				if err := writeAndRead(o.Context(), client, name, []byte(time.Now().String())); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
			return nil
		})
	}
	return func() {
		cancel()
		require.NoError(o, labs.Wait())
		require.Positive(o, operationCount.Load())
		o.Logf("%d labs made %d requests, and none was refused", count, operationCount.Load())
	}
}

func writeAndRead(ctx context.Context, client *coset.Client, key string, contents []byte) error {
	if _, err := client.Put(ctx, devcluster.Bucket, key, bytes.NewReader(contents), coset.PutOptions{}); err != nil {
		return err
	}
	reader, err := client.Get(ctx, devcluster.Bucket, key)
	if err != nil {
		return err
	}
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	if err == nil && !bytes.Equal(contents, actual) {
		err = fmt.Errorf("read %q; expected %q", actual, contents)
	}
	return err
}
