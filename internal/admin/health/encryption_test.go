package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

func TestUnencryptedServerIsAProblemBesideEncryptedOnes(t *testing.T) {
	servers := make([]ServerReport, 3)
	report := &Report{Groups: []GroupReport{{Servers: servers}}}
	servers[1].ID, servers[1].IsEncrypted = topology.ServerID{Slot: 1}, new(false)
	problems, notes := report.CheckEncryption()
	require.Empty(t, problems)
	require.Equal(t, "data directory not encrypted: g00s01", notes[0].Problem)

	servers[2].IsEncrypted = new(true)
	problems, laterNotes := report.CheckEncryption()
	require.Equal(t, notes, problems)
	require.Empty(t, laterNotes)
}
