package cli

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
)

func readSealedMetadata(t *testing.T, path string) coset.Metadata {
	var document objectDocument
	require.NoError(t, json.Unmarshal([]byte(runSuccessfully(t, "stat", "--json", path)), &document))
	return document.Metadata
}

func TestPutSealsMetadataUnchangedOrRefusesIt(t *testing.T) {
	runCases(t, func(t *testing.T) {
		for argument, expected := range map[string]coset.Metadata{
			`a=sample "P17"`:   {"a": `sample "P17"`},
			"a=##b=1\r\n##c=2": {"a": "##b=1\r\n##c=2"},
			"a=1,2":            {"a": "1,2"},
			"a=1,b=2":          {"a": "1", "b": "2"},
			`"a=1,c=""3""",b=`: {"a": `1,c="3"`, "b": ""},
		} {
			runSuccessfully(t, "put", "--metadata", argument, "-", "genomes/key")
			actual := readSealedMetadata(t, "genomes/key")
			delete(actual, "content-md5")
			require.Equal(t, expected, actual)
		}
		for _, argument := range []string{"a", "a=1,b=2\nc=3", "a=1,b=2\n", "a=1,b=2,3", `"a=1`} {
			runWithInput(t, exitUsage, "", "put", "--metadata", argument, "-", "genomes/key")
		}
	})
}

func TestSealedModificationTimeIsExactInEveryYear(t *testing.T) {
	for _, year := range []int{1601, 1969, 2027, 2400} {
		expected := time.Date(year, 1, 2, 3, 4, 5, 6, time.UTC)
		actual, _ := parseModificationTime(coset.Metadata{modificationTimeName: formatModificationTime(expected)})
		require.Equal(t, expected, actual.UTC())
	}
}
