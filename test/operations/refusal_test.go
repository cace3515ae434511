package operations

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnsafeChangesAreRefused(t *testing.T) {
	o := startCluster(t)
	o.writeFile("sample.vcf", "chr1 12345 A G\n")
	o.requireSuccess("put DIR/sample.vcf genomes/sample.vcf")
	o.requireSuccess("admin wait-healthy")

	t.Run("stopping", func(t *testing.T) {
		o := operator{T: t, cluster: o.cluster}
		require.Contains(t, o.requireSuccess("admin can-stop z1"), "file survives 3 more losses; the catalog survives 2 more losses; writes use dimension 40")
		o.requireFailure("admin can-stop z1 z2", exitRefused, "file is unreadable")
		o.requireFailure("admin can-stop g00s14 g01s14 g02s14", exitRefused, "the catalog survives 1 more")
		o.requireSuccess("admin can-stop g00s14 g01s14 g02s14 --margin 1")
		o.requireFailure("admin can-stop g09", exitUsage, "not in this cluster")
	})

	t.Run("maintenance", func(t *testing.T) {
		o := operator{T: t, cluster: o.cluster}
		o.requireFailure("admin maintenance begin g01s01", exitUsage, "whole groups")
		o.requireSuccess("admin maintenance begin g02 --dry-run")
		o.requireSuccess("admin maintenance begin g01")
		o.requireFailure("admin maintenance begin g02", exitRefused, "not safe")
		o.requireSuccess("admin maintenance end g01")
		o.requireSuccess("admin can-stop g02")
	})

	t.Run("live servers that lack shares", func(t *testing.T) {
		o := operator{T: t, cluster: o.cluster}
		const wiped = " --dir DIR g03s01 g03s02 g03s03"
		o.requireSuccess("admin repair pause")
		require.Contains(t, o.requireSuccess("admin repair limit 50MB/s"), "paused")
		// The configuration reaches each server together with the map, and so with the pause.
		o.requireSuccess("cluster set-timing --dir DIR --retention 20s")
		o.applyConfig()
		for _, action := range []string{"kill", "wipe", "start"} {
			o.requireSuccess("dev " + action + wiped)
		}
		o.requireFailure("admin can-stop g01", exitRefused, "file survives 0 more")
		require.Contains(t, o.requireSuccess("admin repair resume"), "running, with a limit of 50 MB/s")
		o.requireSuccess("admin wait-healthy")
		o.requireSuccess("admin can-stop g01")
	})

	t.Run("restart", func(t *testing.T) {
		o := operator{T: t, cluster: o.cluster}
		o.requireSuccess("admin restart all --command false --dry-run")
		o.requireFailure("admin restart all --command false", exitFailure, "--command failed")
		o.requireFailure("admin restart all --command true --timeout 2s", exitRefused, "waiting for the restart")
		require.Contains(t, o.requireSuccess("admin restart all --command false --min-uptime 1h"), "Restarted 0 servers")
	})

	t.Run("locking out", func(t *testing.T) {
		o := operator{T: t, cluster: o.cluster}
		// Each case signs with a copy of the CA, so that the cases are independent.
		signChange := func(name string, lines ...string) string {
			o.copyDirectory("ca", name+"/ca")
			for _, line := range lines {
				o.requireSuccess("cluster " + line + " --dir DIR/" + name)
			}
			return "admin apply-config DIR/" + name + "/ca/cluster.signed"
		}
		o.requireFailure(signChange("self", "revoke admin"), exitFailure, "which runs this command")
		o.requireFailure(signChange("voters", "revoke g00s14 g01s14 g02s14 g03s14 g04s14"), exitRefused, "has no quorum")
		rotation := signChange("rotation", "rotate-ca begin", "renew --all", "rotate-ca finish")
		o.copyDirectory("clients/admin", "renewed")
		o.renameFile("rotation/clients/admin/certificate.pem", "renewed/certificate.pem")
		// With issued/, the command would first publish the servers' certificates.
		require.NoError(t, os.RemoveAll(o.getPath("rotation/ca/issued")))
		o.requireFailure(rotation+" --config DIR/renewed/client.toml", exitFailure, "still uses a certificate")
		require.Equal(t, "chr1 12345 A G\n", o.requireSuccess("get genomes/sample.vcf -"))
	})
}
