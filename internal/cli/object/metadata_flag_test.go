package object

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func TestPutSealsMetadataUnchangedOrRefusesIt(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		for argument, expected := range map[string]coset.Metadata{
			`a=sample "P17"`:   {"a": `sample "P17"`},
			"a=##b=1\r\n##c=2": {"a": "##b=1\r\n##c=2"},
			"a=1,2":            {"a": "1,2"},
			"a=1,b=2":          {"a": "1", "b": "2"},
			`"a=1,c=""3""",b=`: {"a": `1,c="3"`, "b": ""},
		} {
			clitest.RunSuccessfully(t, "put", "--metadata", argument, "-", "genomes/key")
			actual := clitest.ReadSealedMetadata(t, "genomes/key")
			delete(actual, "content-md5")
			require.Equal(t, expected, actual)
		}
		for _, argument := range []string{"a", "a=1,b=2\nc=3", "a=1,b=2\n", "a=1,b=2,3", `"a=1`} {
			clitest.RunWithInput(t, base.ExitUsage, "", "put", "--metadata", argument, "-", "genomes/key")
		}
	})
}
