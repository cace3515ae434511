package server

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestDeviceIsEncryptedOnlyIfEveryPathCrossesDMCrypt(t *testing.T) {
	const luks, lvm = "CRYPT-LUKS2-0f1e-data\n", "LVM-abc\n"
	for name, example := range map[string]struct {
		files    map[string]string
		expected bool
	}{
		"partition":       {map[string]string{"partition": "1"}, false},
		"LUKS":            {map[string]string{"dm/uuid": luks, "slaves/sdb/dev": ""}, true},
		"integrity only":  {map[string]string{"dm/uuid": "CRYPT-INTEGRITY-data", "slaves/sdb/dev": ""}, false},
		"LVM on LUKS":     {map[string]string{"dm/uuid": lvm, "slaves/dm-0/dm/uuid": luks}, true},
		"LVM partly LUKS": {map[string]string{"dm/uuid": lvm, "slaves/dm-0/dm/uuid": luks, "slaves/sdc/dev": ""}, false},
	} {
		device, files := t.TempDir(), fstest.MapFS{}
		for path, text := range example.files {
			files[path] = &fstest.MapFile{Data: []byte(text)}
		}
		require.NoError(t, os.CopyFS(device, files))
		require.Equal(t, example.expected, isDeviceEncrypted(device), name)
	}
	require.Equal(t, new(false), detectEncryption("/proc"))
	require.Nil(t, detectEncryption("/proc/absent"))
}
