package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// installMocks returns an environment in which the shell scripts replace the programs of their names.
func installMocks(t *testing.T, scripts map[string]string) []string {
	directory := t.TempDir()
	for name, script := range scripts {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/bash\n"+script+"\n"), 0o700))
	}
	return append(os.Environ(), "no_proxy=*", "PATH="+directory+":"+os.Getenv("PATH"))
}

func TestDeployKeepsTheCertificateThatFitsTheKey(t *testing.T) {
	cluster, root, peer := identitytest.NewCluster(t, identitytest.NewConfig(5)), t.TempDir(), identity.NewServerPeer(topology.ServerID{}, 0)
	fitting, key := cluster.IssueKeyPair(peer)
	other, _ := cluster.IssueKeyPair(peer)
	require.NoError(t, os.WriteFile(filepath.Join(root, "key.pem"), key, 0o600))
	require.NoError(t, os.MkdirAll(filepath.Join(root, "servers/g00s00"), 0o700))
	environment := installMocks(t, map[string]string{"ssh": `exec sh -c "${5//\/var\/lib\/coset\/g00s00/.}"`, "sudo": `exec "${@:3}"`})
	scriptPath, err := filepath.Abs("../../deploy/coset-deploy")
	require.NoError(t, err)
	for index, certificate := range [][]byte{fitting, other, nil} {
		require.NoError(t, os.WriteFile(filepath.Join(root, "servers/g00s00/certificate.pem"), certificate, 0o600))
		script := exec.CommandContext(t.Context(), scriptPath, "renew", "g00s00", "host")
		script.Dir, script.Env = root, environment
		output, err := script.CombinedOutput()
		require.Equal(t, index == 0, err == nil, "%s", output)
		installed, err := os.ReadFile(filepath.Join(root, "certificate.pem"))
		require.NoError(t, err)
		require.Equal(t, fitting, installed)
	}
}

// runFailingInstall returns the output of an installation with mocks, and the path of its bootstrap marker.
func runFailingInstall(t *testing.T, mocks map[string]string) ([]byte, string) {
	root := t.TempDir()
	markerPath := filepath.Join(root, "servers/g00s00/data/catalog-bootstrap")
	require.NoError(t, os.MkdirAll(filepath.Dir(markerPath), 0o700))
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(root, "servers/g00s00/server.toml"), nil, 0o600))
	scriptPath, err := filepath.Abs("../../deploy/coset-deploy")
	require.NoError(t, err)
	script := exec.CommandContext(t.Context(), scriptPath, "install", "g00s00", "host")
	script.Dir, script.Env = root, installMocks(t, mocks)
	output, err := script.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "install failed for g00s00")
	return output, markerPath
}

func TestDeployFailsIfItCannotReadAllFiles(t *testing.T) {
	output, markerPath := runFailingInstall(t, map[string]string{"tar": "exit 2", "ssh": `cat; echo "$5"`})
	require.NotContains(t, string(output), "systemctl")
	require.FileExists(t, markerPath)
}

func TestDeployRemovesTheBootstrapMarkerBeforeTheStart(t *testing.T) {
	_, markerPath := runFailingInstall(t, map[string]string{"ssh": `wc -c; [[ $5 != *systemctl* ]] || exit 255`})
	require.NoFileExists(t, markerPath)
}

func copyAuthority(t *testing.T, clusterDirectory string) (restoreAuthority func()) {
	authority, backup := filepath.Join(clusterDirectory, "ca"), t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(authority)))
	return func() {
		require.NoError(t, os.RemoveAll(authority))
		require.NoError(t, os.CopyFS(authority, os.DirFS(backup)))
	}
}

func TestRestoredAuthorityKeepsLaterGrants(t *testing.T) {
	o := startCluster(t)
	o.requireSuccess("cluster enrol --dir DIR widened --grants genomes:write")
	o.requireSuccess("cluster enrol --dir DIR narrowed --grants genomes:read+write")
	restoreAuthority := copyAuthority(t, o.cluster.GetDirectory())
	o.requireSuccess("cluster set-grants --dir DIR widened --add genomes:read")
	o.requireSuccess("cluster set-grants --dir DIR narrowed --remove genomes:write")
	o.requireSuccess("admin apply-config DIR/ca/cluster.signed")

	restoreAuthority()
	o.requireSuccess("cluster renew --dir DIR widened")
	o.requireFailure("admin publish-certificates DIR/ca/issued", exitFailure, "client/widened lacks the grants")

	restoreAuthority()
	o.requireSuccess("admin fetch-config DIR/current.signed")
	o.requireSuccess("cluster update-ca --dir DIR DIR/current.signed")
	o.requireSuccess("cluster renew --dir DIR widened narrowed")
	o.requireSuccess("admin apply-config DIR/ca/cluster.signed")
	for _, lab := range []string{"widened", "narrowed"} {
		o.requireSuccess(getLabFlag(lab) + " ls genomes")
	}
}

func TestCopiedIssuedDirectoryIsCheckedForWithdrawals(t *testing.T) {
	o := startCluster(t)
	directory := o.cluster.GetDirectory()
	copyIssuedDirectory := func(destination string) {
		require.NoError(t, os.CopyFS(filepath.Join(directory, destination), os.DirFS(filepath.Join(directory, "ca/issued"))))
	}
	o.requireSuccess("cluster enrol --dir DIR --grants genomes:read,runs:read+write lab")
	restoreAuthority := copyAuthority(t, directory)
	require.NoError(t, os.Rename(filepath.Join(directory, "clients/lab"), filepath.Join(directory, "clients/delivered")))
	copyIssuedDirectory("current/issued")
	o.requireSuccess("admin publish-certificates DIR/current/issued")
	o.requireSuccess("cluster set-grants --dir DIR --remove genomes:read lab")
	// The CA directory of an earlier release lacks issuer.signed.
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "ca/issued/issuer.signed")))
	o.requireSuccess("admin apply-config DIR/ca/cluster.signed")

	restoreAuthority()
	o.requireSuccess("cluster renew --dir DIR lab")
	o.requireSuccess("cluster set-grants --dir DIR --remove runs:write lab")
	copyIssuedDirectory("outdated/issued")
	copyIssuedDirectory("renamed")
	o.requireFailure("admin publish-certificates DIR/renamed", exitFailure, "outdated copy")
	o.requireSuccess("admin fetch-config DIR/outdated/cluster.signed")
	o.requireFailure("admin publish-certificates DIR/outdated/issued", exitFailure, "outdated copy")
	require.NoError(t, os.Remove(filepath.Join(directory, "outdated/issued/issuer.signed")))
	o.requireFailure("admin publish-certificates DIR/outdated/issued", exitFailure, "lacks issuer.signed")
	o.requireFailure(getLabFlag("delivered")+" ls genomes", exitPermission, "genomes")
}

func TestRestoredAuthorityKeepsAWithdrawal(t *testing.T) {
	o := startCluster(t)
	labs := []string{"renewed", "narrowed"}
	for _, lab := range labs {
		o.requireSuccess("cluster enrol --dir DIR --grants genomes:read,runs:read+write " + lab)
	}
	o.requireSuccess("bucket create runs")
	restoreAuthority := copyAuthority(t, o.cluster.GetDirectory())
	for _, lab := range labs {
		o.requireSuccess("cluster set-grants --dir DIR --remove genomes:read " + lab)
	}
	o.requireSuccess("admin apply-config DIR/ca/cluster.signed")

	restoreAuthority()
	o.requireSuccess("cluster renew --dir DIR renewed narrowed")
	o.requireSuccess("cluster set-grants --dir DIR narrowed --remove runs:write")
	o.requireFailure("admin publish-certificates DIR/ca/issued", exitFailure, "outdated copy")
	o.requireFailure("admin apply-config DIR/ca/cluster.signed", exitFailure, "outdated copy")
	o.requireSuccess("admin fetch-config DIR/current.signed")
	o.requireSuccess("cluster update-ca --dir DIR DIR/current.signed")
	o.requireSuccess("cluster renew --dir DIR renewed")
	o.requireSuccess("admin apply-config DIR/ca/cluster.signed")
	o.requireSuccess(getLabFlag("renewed") + " ls runs")
	o.requireFailure(getLabFlag("renewed")+" ls genomes", exitPermission, "genomes")
	o.requireFailure(getLabFlag("narrowed")+" ls genomes", exitPermission, "revoked")
}
