package grants

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestTagsObeyPrefixGrants(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "put - genomes/shared/key --tag patient=17 --tag consent=a=b,c")
		f.owner.runCommand(0, "put - genomes/private/key --tag patient=18")
		f.createGrant("shared/", "read", "1h")
		require.Equal(f, "consent=a=b,c\npatient=17\n", f.visitor.runCommand(0, "tag get genomes/shared/key"))
		f.visitor.runCommand(5, "tag get genomes/private/key")
		f.visitor.runCommand(5, "tag set genomes/shared/key a=b")
		f.visitor.runCommand(5, "tag replace genomes/shared/key")

		f.createGrant("shared/", "write", "1h")
		f.visitor.runCommand(0, "tag set genomes/shared/key checked=yes")
		f.visitor.runCommand(0, "tag rm genomes/shared/key consent")
		f.visitor.runCommand(0, "put - genomes/shared/new --tag patient=19")
		f.visitor.runCommand(5, "tag replace genomes/private/key a=b")
		f.visitor.runCommand(5, "tag replace genomes/private/key")
		require.JSONEq(f, `{"checked": "yes", "patient": "17"}`, f.owner.runCommand(0, "tag get --json genomes/shared/key"))
		require.Contains(f, f.owner.runCommand(0, "stat genomes/shared/new"), "tag:      patient=19\n")
		require.Contains(f, f.owner.runCommand(0, "admin audit-log --action set-tags genomes/shared/key"), "visitor")

		record, err := f.Session.Catalog.Lookup(f.Context(), bucket, "shared/key")
		require.NoError(f, err)
		f.requireServed(f.GetConfig().CountShares(), record.Tags.Descriptor.ComputeID())
		f.owner.runCommand(0, "mv genomes/shared/key genomes/private/moved")
		time.Sleep(5 * time.Second)
		_, err = f.visitor.session.Catalog.GetEvidence(f.Context(), catalog.EvidenceRequest{Recipient: "visitor", Bucket: bucket, Segment: record.Tags.Descriptor.ComputeID()})
		require.ErrorIs(f, err, errcode.ErrPermission)

		for _, pairs := range []string{"novalue", "=b", "a=1 a=2", "a=" + strings.Repeat("é", 257), "0= 1= 2= 3= 4= 5= 6= 7= 8= 9="} {
			f.owner.runCommand(2, "tag set genomes/private/key "+pairs)
		}
		f.owner.runCommand(3, "tag set genomes/absent a=b")
		require.Equal(f, "patient=18\n", f.owner.runCommand(0, "tag get genomes/private/key"))
	})
}
