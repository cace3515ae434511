package interop

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	contigLength   = 1_000_000
	readLength     = 100
	readSpacing    = 14 // gives a BAM of 3 htslib upload parts
	variantSpacing = 20
)

var contigNames = []string{"chr1", "chr2"}

// writeFixtures writes reference.fa, sample.sam, cohort.vcf and 20 MB of random bytes in large.bin.
func writeFixtures(t *testing.T, directory string) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	var reference, alignments, variants bytes.Buffer
	alignments.WriteString("@HD\tVN:1.6\tSO:coordinate\n")
	variants.WriteString("##fileformat=VCFv4.2\n")
	for _, name := range contigNames {
		fmt.Fprintf(&alignments, "@SQ\tSN:%s\tLN:%d\n", name, contigLength)
		fmt.Fprintf(&variants, "##contig=<ID=%s,length=%d>\n", name, contigLength)
	}
	variants.WriteString("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n")
	drawText := func(alphabet string, length int) []byte {
		text := make([]byte, length)
		for i := range text {
			text[i] = alphabet[random.IntN(len(alphabet))]
		}
		return text
	}
	for _, name := range contigNames {
		bases := drawText("ACGT", contigLength)
		fmt.Fprintf(&reference, ">%s\n%s\n", name, bases)
		for offset := 0; offset+readLength <= contigLength; offset += readSpacing {
			fmt.Fprintf(&alignments, "r%x\t0\t%s\t%d\t60\t%dM\t*\t0\t0\t%s\t%s\n", random.Uint64(), name, offset+1, readLength,
				bases[offset:offset+readLength], drawText("0123456789:;<=>?@ABCDEFGHI", readLength))
		}
		for offset := 0; offset < contigLength; offset += variantSpacing {
			fmt.Fprintf(&variants, "%s\t%d\tv%x\t%c\t%cA\t%d\tPASS\t.\n", name, offset+1, random.Uint64(), bases[offset], bases[offset], random.IntN(100))
		}
	}
	large := make([]byte, 20_000_001)
	_, _ = source.Read(large)
	for name, contents := range map[string][]byte{
		"reference.fa": reference.Bytes(), "sample.sam": alignments.Bytes(), "cohort.vcf": variants.Bytes(), "large.bin": large,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), contents, 0o644))
	}
}
