package operations

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/topology"
)

// startLoad starts verified reads and overwrites through one client that stays open. The
// returned function ends them and requires that none failed, then reads every object again.
func (o operator) startLoad(configPath string) (finishLoad func()) {
	client, err := coset.Open(o.Context(), configPath, coset.Options{})
	require.NoError(o, err)
	dataset := bench.Dataset{Prefix: "load/", ObjectCount: 200, MinSize: 1, MaxSize: 100_000, Seed: 1}
	workload, err := bench.NewWorkload(dataset, bench.CosetStore{Client: client, Bucket: devcluster.Bucket})
	require.NoError(o, err)
	requireNoFailure := func(result *bench.Result, err error) {
		require.NoError(o, err)
		require.NoError(o, result.GetError())
	}
	requireNoFailure(workload.Populate(o.Context(), 8))

	ctx, cancel := context.WithCancel(o.Context())
	done := make(chan struct{})
	var result *bench.Result
	go func() {
		defer close(done)
		result, err = workload.Run(ctx, bench.Load{ReadShare: 0.8, ZipfExponent: 1, Rate: 25})
	}()
	o.Cleanup(func() {
		cancel()
		<-done
		client.Close()
	})
	return func() {
		cancel()
		<-done
		require.NoError(o, err)
		for _, second := range result.Series {
			if second.Reads.FailureCount+second.Writes.FailureCount > 0 {
				startTime := result.StartTime.Add(time.Duration(second.StartSeconds) * time.Second)
				o.Logf("%s: %d reads and %d writes failed", startTime.Format(time.TimeOnly), second.Reads.FailureCount, second.Writes.FailureCount)
			}
		}
		require.NoError(o, result.GetError())
		require.Positive(o, result.Reads.Count)
		require.Positive(o, result.Writes.Count)
		o.Logf("%d reads %+v ms, %d writes %+v ms", result.Reads.Count, result.Reads.Latency, result.Writes.Count, result.Writes.Latency)
		requireNoFailure(workload.Verify(o.Context(), 8))
	}
}

func TestFleetChangesUnderLoad(t *testing.T) {
	o := startCluster(t).enrolOnCall()
	sparePort := devclustertest.ReservePorts(t, 16)
	o.requireSuccess("cluster enrol --dir DIR lab1 --grants genomes:read+write")
	finishLoad := o.startLoad(o.getPath("clients/lab1/client.toml"))

	o.replaceServer(sparePort + 15)
	o.addGroup(sparePort)
	o.drainGroup()
	o.renewCertificates()
	o.revokeLab()
	o.rotateAuthority()
	o.restartServers()

	o.requireSuccess("admin wait-healthy")
	// Every file still survives the loss of the new group plus 2 servers.
	o.requireSuccess("dev kill --dir DIR g05 g01s03 g01s04")
	finishLoad()
}

// replaceServer replaces a voter with an empty machine at another address.
func (o operator) replaceServer(port int) {
	o.requireSuccess("dev kill --dir DIR g02s14")
	require.NoError(o, os.RemoveAll(o.cluster.GetServerDirectory(topology.ServerID{Group: 2, Slot: 14})))
	o.requireSuccess(fmt.Sprintf("cluster replace-server --dir DIR g02s14 --address 127.0.0.1:%d", port))
	require.Contains(o, o.requireSuccess("admin apply-config DIR/ca/cluster.signed --dry-run"), "revoke server/g02s14")
	require.Contains(o, o.applyConfig(), "change the address of g02s14")
	o.requireSuccess("dev start --dir DIR g02s14")
	o.requireSuccess("admin wait-healthy")
}

func (o operator) addGroup(basePort int) {
	group := topology.Group{ID: 5, Zone: 0}
	for slot := range 15 {
		group.Addresses = append(group.Addresses, fmt.Sprintf("127.0.0.1:%d", basePort+slot))
	}
	o.writeInventory("g05.csv", group)
	o.requireFailure("admin drain g00", exitFailure, "no other group")
	o.requireSuccess("cluster add-group --dir DIR --inventory DIR/g05.csv")
	o.applyConfig()
	o.requireSuccess("dev start --dir DIR g05")
	require.NotContains(o, o.requireSuccess("admin rebalance"), "g05 active: 0 placements")
}

func (o operator) drainGroup() {
	o.requireFailure("cluster remove-group --dir DIR g00", exitFailure, "coset admin drain g00")
	receipt := regexp.MustCompile(`--receipt \w+`).FindString(o.requireSuccess("admin drain g00"))
	o.requireSuccess("dev kill --dir DIR g00")
	o.requireSuccess("dev wipe --dir DIR g00")
	o.requireSuccess("cluster remove-group --dir DIR g00 " + receipt)
	require.Contains(o, o.applyConfig(), "in force on 75 of 75 servers")
}

func (o operator) renewCertificates() {
	before := o.inspectServers()
	o.requireSuccess("cluster renew --dir DIR --all")
	time.Sleep(textfile.ReloadInterval)
	for server, after := range o.inspectServers() {
		require.Greater(o, after.Certificate.Serial, before[server].Certificate.Serial, server)
		require.Equal(o, before[server].BootID, after.BootID, server)
	}
}

func (o operator) revokeLab() {
	const list = "ls --config DIR/clients/lab2/client.toml genomes/none"
	o.requireSuccess("cluster enrol --dir DIR lab2 --grants genomes:read")
	o.requireSuccess(list)
	o.requireSuccess("cluster revoke --dir DIR lab2")
	o.applyConfig()
	o.requireFailure(list, exitPermission, "revoked")
}

func (o operator) rotateAuthority() {
	o.requireSuccess("cluster rotate-ca begin --dir DIR")
	o.applyConfig()
	o.renewCertificates()
	o.requireSuccess("cluster rotate-ca finish --dir DIR")
	o.applyConfig()
}

func (o operator) restartServers() {
	before := o.inspectServers()
	script := fmt.Sprintf(`%[1]q dev stop --dir %[2]q "$COSET_SERVER" && %[1]q dev start --dir %[2]q "$COSET_SERVER"`, o.cluster.GetExecutable(), o.cluster.GetDirectory())
	o.requireSuccess("admin restart all --command", script)
	for server, after := range o.inspectServers() {
		require.NotEqual(o, before[server].BootID, after.BootID, server)
	}
}

func TestDeadGroupIsDrained(t *testing.T) {
	// The grace period does not end, so only the drain moves placements.
	o := startClusterWithOptions(t, devcluster.Options{GroupCount: 6, Timing: topology.Timing{GracePeriod: time.Hour}}).enrolOnCall()
	finishLoad := o.startLoad(o.cluster.GetClientConfigPath())
	o.requireSuccess("admin wait-healthy")
	o.requireSuccess("dev kill --dir DIR g00")
	o.requireSuccess("admin maintenance begin g00")
	o.requireFailure("admin drain g00", exitFailure, "in the state maintenance")
	o.requireSuccess("admin maintenance end g00")

	o.requireSuccess("admin repair pause")
	o.requireSuccess("admin drain g00 --no-wait")
	require.Contains(t, o.requireSuccess("admin drain g00 --cancel"), "active")
	o.requireSuccess("admin repair resume")
	require.Contains(t, o.requireSuccess("admin drain g00"), "--receipt")

	o.requireSuccess("admin wait-healthy")
	o.requireSuccess("dev kill --dir DIR g01 g02s03 g02s04")
	finishLoad()
}
