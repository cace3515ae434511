package identity_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func parseGrants(t *testing.T, text string) identity.Grants {
	grants, err := identity.ParseGrants(text)
	require.NoError(t, err)
	return grants
}

func TestGrantsDecideAccess(t *testing.T) {
	for text, expected := range map[string][5]bool{
		"":                          {},
		"other:admin":               {},
		"genomes-2:read":            {},
		"genomes:read":              {true, false, false, false},
		"genomes:write":             {false, true, false, false},
		"Genomes:READ+write":        {true, true, false, false},
		"genomes:write; *:read":     {true, true, false, false},
		"other:read, genomes:admin": {true, true, true, false},
		"*:admin":                   {true, true, true, true, true},
		"Operate":                   {false, false, false, false, true},
		"*:read operate":            {true, false, false, false, true},
	} {
		peer := identity.NewClientPeer("lab", parseGrants(t, text))
		actual := [5]bool{peer.CanRead("genomes"), peer.CanWrite("genomes"), peer.CanAdminister("genomes"), peer.IsAdministrator(), peer.CanOperate()}
		require.Equal(t, expected, actual, text)
		require.Equal(t, peer.Grants, parseGrants(t, peer.Grants.String()))
	}
	server := identity.NewServerPeer(topology.ServerID{}, 0)
	require.False(t, server.CanRead("genomes") || server.CanWrite("genomes") || server.IsAdministrator() || server.CanOperate())
}

func TestParseGrantsRefusesInvalidText(t *testing.T) {
	var tooMany strings.Builder
	for index := range identity.MaxGrantCount + 1 {
		fmt.Fprintf(&tooMany, "bucket%d:read,", index)
	}
	for _, text := range []string{"genomes", "genomes:", ":read", "genomes:rw", "genomes:read,write", "geno*:read", "a/b:read", "genomes:operate", tooMany.String()} {
		_, err := identity.ParseGrants(text)
		require.ErrorIs(t, err, errcode.ErrInvalid, text)
	}
}

func TestGrantsInclude(t *testing.T) {
	require.True(t, parseGrants(t, "a:admin").Includes(parseGrants(t, "a:read+write")))
	require.True(t, parseGrants(t, "*:read").Includes(parseGrants(t, "a:read,b:read")))
	require.True(t, parseGrants(t, "*:admin").Includes(parseGrants(t, "operate")))
	require.False(t, parseGrants(t, "a:admin,*:read+write").Includes(parseGrants(t, "operate")))
	require.False(t, parseGrants(t, "a:read+write").Includes(parseGrants(t, "a:admin")))
	require.False(t, parseGrants(t, "a:read").Includes(parseGrants(t, "a:read+write")))
	require.False(t, parseGrants(t, "a:read").Includes(parseGrants(t, "*:read")))
}
