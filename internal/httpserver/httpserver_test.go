package httpserver

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/textfile"
)

func TestRenewedCertificateIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, path := identitytest.NewCluster(t, identitytest.NewConfig(5)), filepath.Join(t.TempDir(), "tls.pem")
		writeKeyPair := func(name string) {
			certificatePEM, keyPEM := authority.IssueKeyPair(identity.NewClientPeer(name, nil))
			require.NoError(t, os.WriteFile(path, append(certificatePEM, keyPEM...), 0o600))
		}
		writeKeyPair("first")
		config, err := LoadTLSConfig(path, path)
		require.NoError(t, err)
		writeKeyPair("renewed")
		time.Sleep(textfile.ReloadInterval)
		certificate, err := config.GetCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, "renewed", certificate.Leaf.Subject.CommonName)
	})
}
