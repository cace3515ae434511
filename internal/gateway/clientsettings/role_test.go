package clientsettings

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoleSettingsGiveHTSlibProgramsTemporaryKeys(t *testing.T) {
	directory := t.TempDir()
	for name, script := range map[string]string{"coset": "echo export AWS_ACCESS_KEY_ID=temporary", "samtools": `echo "$AWS_ACCESS_KEY_ID $1"`} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	}
	settings := Settings{Source: Source{Endpoint: "http://127.0.0.1:9000", Role: "analyst", TokenFile: "token"}, Executable: filepath.Join(directory, "coset")}
	settingsPath := filepath.Join(directory, "settings.sh")
	require.NoError(t, settings.WriteFiles(settingsPath))
	command := exec.Command("/bin/sh", "-c", `. "$0" && samtools view && echo "$AWS_ACCESS_KEY_ID"`, settingsPath)
	command.Env = []string{"PATH=" + directory}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "temporary view\n\n", string(output))
}
