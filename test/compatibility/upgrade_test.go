package compatibility

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

var previousPath = flag.String("previous", "", "the binary of the previous release, from which the TestUpgrade tests start; see make upgrade")

var format4Path = flag.String("format4", "", "the binary of release 0.4.0, the newest whose catalog the migration converts")

// release runs one binary on the cluster in directory. In a command line, DIR stands for that directory.
type release struct {
	*testing.T
	executable, directory string
}

func (r release) runCommand(input []byte, line string) (stdout, stderr string, err error) {
	command := exec.Command(r.executable, strings.Fields(strings.ReplaceAll(line, "DIR", r.directory))...)
	var output, errorOutput bytes.Buffer
	command.Env, command.Stdin, command.Stdout, command.Stderr = append(os.Environ(), "COSET_CONFIG="+r.getConfigPath()), bytes.NewReader(input), &output, &errorOutput
	err = command.Run()
	return output.String(), errorOutput.String(), err
}

func (r release) getConfigPath() string { return filepath.Join(r.directory, "client.toml") }

func (r release) requireSuccess(lines ...string) (stdout string) {
	for _, line := range lines {
		stdout = r.requireSuccessWithInput(nil, line)
	}
	return stdout
}

func (r release) requireSuccessWithInput(input []byte, line string) string {
	stdout, stderr, err := r.runCommand(input, line)
	require.NoError(r, err, "coset %s: %s", line, stderr)
	return stdout
}

func (r release) requireFailure(line, message string) {
	_, stderr, err := r.runCommand(nil, line)
	require.Error(r, err, line)
	require.Contains(r, stderr, message, line)
}

func (r release) requireFiles(files map[string][]byte) {
	for path, expected := range files {
		require.True(r, string(expected) == r.requireSuccess("get --timeout 2m "+path+" -"), path)
	}
}

// startGateway returns a function that sends an S3 request which must succeed.
func (r release) startGateway() func(method, target string, body []byte) gatewaytest.Response {
	process, err := gatewaytest.StartProcess(r.executable, r.getConfigPath(), io.Discard)
	require.NoError(r, err)
	r.Cleanup(process.Kill)
	return func(method, target string, body []byte) gatewaytest.Response {
		response, err := process.Call(r.Context(), method, target, body)
		require.NoError(r, err)
		require.Equal(r, http.StatusOK, response.Status, "%s", response.Body)
		return response
	}
}

func generateContents(seed uint64, size int64) []byte {
	contents, _ := io.ReadAll(bench.Content{Seed: seed, Size: size}.NewReader())
	return contents
}

func formatPart(number int, response gatewaytest.Response) string {
	return fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, response.Header.Get("ETag"))
}

func formatCompletion(parts ...string) []byte {
	return []byte("<CompleteMultipartUpload>" + strings.Join(parts, "") + "</CompleteMultipartUpload>")
}

// startLoad overwrites and reads a few keys until the returned function is called, which returns their last contents.
// Every request must succeed, and every read must return the last write.
func (r release) startLoad(minRoundCount int) (stop func() map[string][]byte) {
	ctx, cancel := context.WithCancel(r.Context())
	acknowledged, roundCount := map[string][]byte{}, 0
	var load errgroup.Group
	load.Go(func() error {
		for ; ctx.Err() == nil; roundCount++ {
			path, contents := fmt.Sprint("genomes/load/", roundCount%7), generateContents(uint64(100+roundCount), 30_000)
			if _, stderr, err := r.runCommand(contents, "put --timeout 1m - "+path); err != nil {
				return fmt.Errorf("put in round %d: %w: %s", roundCount, err, stderr)
			}
			acknowledged[path] = contents
			path = fmt.Sprint("genomes/load/", roundCount/2%7)
			if stdout, stderr, err := r.runCommand(nil, "get --timeout 1m "+path+" -"); err != nil || stdout != string(acknowledged[path]) {
				return fmt.Errorf("get in round %d did not return the last write: %w: %s", roundCount, err, stderr)
			}
		}
		return nil
	})
	return func() map[string][]byte {
		cancel()
		require.NoError(r, load.Wait())
		r.Logf("the load made %d writes and reads", roundCount)
		require.Greater(r, roundCount, minRoundCount)
		return acknowledged
	}
}

// restartGroups makes groups run this release, one after another.
func (r release) restartGroups(groups ...string) {
	for _, group := range groups {
		r.requireSuccess("dev stop --dir DIR "+group, "dev start --dir DIR "+group, "admin wait-healthy --timeout 5m")
	}
}

// requireEqualReplicas fails if a voter has found that its state differs from the others'.
func (r release) requireEqualReplicas() {
	paths, err := filepath.Glob(filepath.Join(r.directory, "servers", "*", "data", "catalog-damaged"))
	require.NoError(r, err)
	require.Empty(r, paths)
}

func hasUpgradeNote(current release) bool {
	stdout, _, _ := current.runCommand(nil, "doctor") // Other findings decide the exit code.
	return strings.Contains(stdout, "the upgrade has not ended")
}

// requireEarlyEndIsRefused signs the end of the upgrade with a copy of the CA.
func requireEarlyEndIsRefused(current release, flags, message string) {
	directory := current.TempDir()
	require.NoError(current, os.CopyFS(filepath.Join(directory, "ca"), os.DirFS(filepath.Join(current.directory, "ca"))))
	current.requireSuccess("cluster end-upgrade --dir " + directory)
	current.requireFailure("admin apply-config "+flags+" "+directory+"/ca/cluster.signed", message)
}

// changeCatalog makes the voters apply commands of every kind that a client can cause, and answer its queries.
func changeCatalog(client release) {
	client.requireSuccess("put - kept/file", "put - kept/file", "rm kept/file", "undelete kept/file", "rewrite kept/file", "admin quota lab 3TB",
		"put - kept/withdrawn", "rm --purge --timeout 5m kept/withdrawn", "bucket create temporary", "put - temporary/a", "put - temporary/a", "rm temporary/a",
		"put - temporary/b/c", "rm -r --purge --force --timeout 5m temporary/b", "bucket delete temporary",
		"put - kept/linked/original", "cp kept/linked/original kept/linked/copy", "mv kept/linked/copy kept/linked/moved", "tag set kept/linked/moved patient=17", "legal-hold on kept/linked/moved",
		"legal-hold off kept/linked/moved", "rm kept/linked/original", "rm -r --purge --force --timeout 5m kept/linked",
		"admin repair pause", "admin repair resume", "admin backup-catalog DIR/backup",
		"ls kept", "ls --versions kept", "stat kept/file", "get kept/file -", "ls", "admin usage", "admin audit-log", "admin retired-disks")
}

// waitForComparison returns after the voters have compared their states, which they do every 10 s.
func (r release) waitForComparison() {
	time.Sleep(25 * time.Second)
	r.requireEqualReplicas()
}

func (r release) getLeader() string {
	var status struct {
		Leader string `json:"catalog_leader"`
	}
	stdout, _, _ := r.runCommand(nil, "status --json") // A degraded status has an exit code.
	require.NoError(r, json.Unmarshal([]byte(stdout), &status))
	return status.Leader
}

// changeCatalogUnderBothLeaders runs changeCatalog with both releases' clients, once under a leader of each release.
// The groups below firstPreviousGroup run current.
func changeCatalogUnderBothLeaders(previous, current release, firstPreviousGroup string) {
	for _, needsCurrentLeader := range []bool{false, true} {
		for leader := current.getLeader(); leader < firstPreviousGroup != needsCurrentLeader; leader = current.getLeader() {
			map[bool]release{true: current, false: previous}[leader < firstPreviousGroup].restartGroups(leader)
		}
		changeCatalog(previous)
		changeCatalog(current)
	}
	current.waitForComparison()
}

// TestUpgrade follows the steps of docs/upgrading.md, from a cluster that the previous release wrote and that is being written to.
func TestUpgrade(t *testing.T) {
	if *previousPath == "" {
		t.Skip("needs -previous")
	}
	t.Parallel()
	previous, current := release{t, *previousPath, t.TempDir()}, release{t, devclustertest.BuildExecutable(t), ""}
	current.directory = previous.directory
	t.Cleanup(func() { current.requireSuccess("dev kill --dir DIR all") })
	previous.requireSuccess(fmt.Sprint("dev start --dir DIR --base-port ", devclustertest.ReservePorts(t, 85)), "bucket create --write-once runs",
		"cluster enrol --dir DIR lab --grants genomes:read", "cluster enrol --dir DIR withdrawn --grants genomes:read", "cluster revoke --dir DIR withdrawn",
		"admin apply-config DIR/ca/cluster.signed", "admin quota lab 3TB")
	files, part := map[string][]byte{}, generateContents(9, 5<<20)
	for path, size := range map[string]int64{"genomes/empty": 0, "genomes/small": 5000, "runs/medium": 5_000_000, "genomes/large": 120_000_000, "genomes/deleted": 10} {
		files[path] = generateContents(uint64(size), size)
		previous.requireSuccessWithInput(files[path], "put --metadata sample=NA12878 - "+path)
	}
	previous.requireSuccess("rm genomes/deleted", "dev stop --dir DIR z1")
	delete(files, "genomes/deleted")
	files["genomes/degraded"], files["genomes/parts"], files["genomes/unfinished"] = generateContents(8, 70_000), bytes.Repeat(part, 2), bytes.Repeat(part, 2)
	previous.requireSuccessWithInput(files["genomes/degraded"], "put - genomes/degraded")
	previous.requireSuccess("dev start --dir DIR")
	send, uploads, firstParts := previous.startGateway(), map[string]string{}, map[string]string{}
	for _, path := range []string{"genomes/parts", "genomes/unfinished"} {
		uploads[path] = "/" + path + "?uploadId=" + send("POST", "/"+path+"?uploads", nil).GetElement("UploadId")
		firstParts[path] = formatPart(1, send("PUT", uploads[path]+"&partNumber=1", part))
	}
	completeUpload := func(path string) {
		send("POST", uploads[path], formatCompletion(firstParts[path], formatPart(2, send("PUT", uploads[path]+"&partNumber=2", part))))
	}
	completeUpload("genomes/parts")
	previous.requireSuccess("bucket create kept", "bucket versioning kept on", "admin wait-healthy --timeout 5m", "admin backup-catalog DIR/backup")
	stopLoad := previous.startLoad(20)

	requireGatewayWorks := func(contents string) {
		send("PUT", "/genomes/through-the-gateway", []byte(contents))
		require.Equal(t, contents, string(send("GET", "/genomes/through-the-gateway", nil).Body))
		require.Contains(t, string(send("GET", "/genomes?list-type=2", nil).Body), "through-the-gateway")
		require.Contains(t, string(send("GET", "/kept?versions", nil).Body), "<ListVersionsResult")
	}

	current.restartGroups("g00", "g01")
	requireEarlyEndIsRefused(current, "--force", "release 0.5.0 runs on")
	requireGatewayWorks("during the upgrade")
	changeCatalogUnderBothLeaders(previous, current, "g02")
	current.restartGroups("g02", "g03", "g04")
	changeCatalog(current)

	// Until the last step, every server can return to the previous release. That must read the share files of this one.
	current.requireSuccessWithInput(files["genomes/large"], "put --timeout 2m - genomes/rolled-back")
	previous.restartGroups("g04", "g03", "g02")
	changeCatalog(previous)
	previous.waitForComparison()
	previous.restartGroups("g01", "g00")
	previous.requireFiles(map[string][]byte{"runs/medium": files["runs/medium"], "genomes/large": files["genomes/large"], "genomes/rolled-back": files["genomes/large"]})
	requireGatewayWorks("after the rollback")

	// One server stays down, and so misses the end of the upgrade.
	const lateServer = "g03s05"
	previous.requireSuccess("dev stop --dir DIR")
	current.requireSuccess("dev start --dir DIR", "admin wait-healthy --timeout 5m", "dev stop --dir DIR "+lateServer)
	require.True(t, hasUpgradeNote(current))
	requireEarlyEndIsRefused(current, "--timeout 2s", "without an answer from "+lateServer)
	require.Contains(t, current.requireSuccess("cluster end-upgrade --dir DIR", "admin apply-config --force --timeout 2m DIR/ca/cluster.signed"), "end the upgrade")
	require.False(t, hasUpgradeNote(current))
	previous.requireSuccess("dev start --dir DIR " + lateServer)
	current.requireFailure("rm --purge --timeout 10s kept/withdrawn", lateServer+" has not reached the catalog since it started")
	current.restartGroups(lateServer)
	changeCatalog(current)
	changeCatalog(previous)
	requireGatewayWorks("after the upgrade")
	previous.requireSuccess("get --config DIR/clients/lab/client.toml genomes/small -")
	completeUpload("genomes/unfinished")
	current.requireFiles(files)
	acknowledged := stopLoad()
	current.requireFiles(acknowledged)
	require.Contains(t, current.requireSuccess("stat runs/medium"), "sample=NA12878")
	require.Regexp(t, `lab .* 3.0 TB`, current.requireSuccess("admin usage"))
	require.Contains(t, current.requireSuccess("ls --reduced genomes"), "degraded")
	current.requireSuccess("get --config DIR/clients/lab/client.toml genomes/small -")
	current.requireFailure("ls --config DIR/clients/withdrawn/client.toml genomes", "revoked")
	current.requireFailure("get genomes/deleted -", "does not exist")
	current.requireFailure("put - runs/medium", "write-once")

	// A recipient reads what the previous release wrote, and that release's client reads what a recipient wrote.
	current.requireSuccess("cluster enrol --dir DIR visitor --grants home:read")
	for _, path := range []string{"genomes/parts", "genomes/unfinished", "genomes/degraded", "genomes/empty"} {
		current.requireSuccess("grant create " + path + " --to visitor --actions read,write --expires 1h")
		require.True(t, string(files[path]) == current.requireSuccess("get --config DIR/clients/visitor/client.toml "+path+" -"), path)
	}
	current.requireFailure("get --config DIR/clients/visitor/client.toml genomes/small -", "no read grant")
	current.requireSuccess("put --config DIR/clients/visitor/client.toml - genomes/empty/result")
	previous.requireSuccess("get genomes/empty/result -")

	// The old shares are repaired, scrubbed and rewritten.
	current.requireSuccess("admin wait-healthy --timeout 5m", "dev kill --dir DIR g02 g03s01 g04s05", "dev wipe --dir DIR g02 g03s01 g04s05")
	current.requireFiles(files)
	current.requireSuccess("dev start --dir DIR", "admin wait-healthy --timeout 5m", "admin scrub", "admin check genomes/large",
		"rewrite -r --reduced-only genomes", "dev kill --dir DIR g00")
	require.Empty(t, current.requireSuccess("ls --reduced genomes"))
	current.requireFiles(files)
	current.requireEqualReplicas()

	leader := current.getLeader()
	current.requireSuccess("dev stop --dir DIR " + leader)
	previous.requireFailure("server --config DIR/servers/"+leader+"/server.toml", "the catalog has format version 6")
}

// TestUpgradeMigratesKilledCluster migrates catalogs that were being written to when all servers were killed.
func TestUpgradeMigratesKilledCluster(t *testing.T) {
	if *previousPath == "" || *format4Path == "" {
		t.Skip("needs -previous and -format4")
	}
	t.Parallel()
	for name, executable := range map[string]string{"format 4": *format4Path, "format 5": *previousPath} {
		t.Run(name, func(t *testing.T) { migrateKilledCluster(t, executable) })
	}
}

func migrateKilledCluster(t *testing.T, executable string) {
	directory := t.TempDir()
	previous, current := release{t, executable, directory}, release{t, devclustertest.BuildExecutable(t), directory}
	t.Cleanup(func() { current.requireSuccess("dev kill --dir DIR all") })
	// Release 0.5.0 adds two spares to each group.
	previous.requireSuccess(fmt.Sprint("dev start --dir DIR --base-port ", devclustertest.ReservePorts(t, 85)))
	stopLoad := previous.startLoad(0)
	time.Sleep(2 * time.Second)
	files := stopLoad()
	files["genomes/last"] = []byte("acknowledged")
	previous.requireSuccessWithInput(files["genomes/last"], "put - genomes/last")
	previous.requireSuccess("dev kill --dir DIR all")
	if _, stderr, err := current.runCommand(nil, "dev migrate --dir DIR"); err != nil {
		require.Equal(t, *format4Path, executable, stderr)
		require.Contains(t, stderr, "may be an acknowledged change")
		previous.requireSuccess("dev start --dir DIR", "admin wait-healthy --timeout 5m", "dev stop --dir DIR")
		current.requireSuccess("dev migrate --dir DIR")
	}
	current.requireSuccess("dev start --dir DIR")
	current.requireFiles(files)
	if executable == *previousPath {
		previous.requireFiles(files)
	}
}
