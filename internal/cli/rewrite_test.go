package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

func TestRewriteAndLabDoctor(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Grants: "genomes:read+write", Link: memnet.Link{BitsPerSecond: 10e6}})
		t.Setenv(configVariable, lab.ConfigPath)
		clusterDialContext = lab.DialContext
		runWithInput(t, exitSuccess, "full", "put", "-", "genomes/run/full")
		cluster.Kill("g03")
		for _, key := range []string{"run", "run/reduced", "runs/other"} {
			runWithInput(t, exitSuccess, key, "put", "-", "genomes/"+key)
		}
		runWithInput(t, exitRefused, "", "rewrite", "-r", "--reduced-only", "genomes")
		cluster.Start("g03")

		output, _ := runWithInput(t, exitFailure, "", "doctor")
		require.Contains(t, output, "15 of 15 servers answer")
		require.Contains(t, output, "3 files of bucket genomes are stored below dimension 54")
		require.Equal(t, "Files rewritten: 2\n", runSuccessfully(t, "rewrite", "-r", "--reduced-only", "genomes/run"))
		require.Regexp(t, `^\S+ +10 runs/other\n$`, runSuccessfully(t, "ls", "--reduced", "genomes"))
		require.Equal(t, "Files rewritten: 4\n", runSuccessfully(t, "rewrite", "-r", "genomes"))
		require.Equal(t, "run/reduced", runSuccessfully(t, "get", "genomes/run/reduced", "-"))
		runWithInput(t, exitNotFound, "", "rewrite", "-r", "genomes/absent")
		require.Contains(t, runSuccessfully(t, "doctor"), "problems: 0")
	})
}
