package audit

import (
	"bytes"
	"cmp"
	"flag"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/test/faults/overlay"
)

var runsMutants = flag.Bool("mutants", false, "run TestMutants without the rest of the full audit")

// mutant is a leak that a mistake could add to the production code. It leaves every read correct.
type mutant struct {
	// tests selects the part of the audit that must fail, and finding is what it must report.
	tests, finding string
	edits          []overlay.Edit
	// directory is that of the tests, if they are not the audit's.
	directory string
	// isForShortForm means that the tests must fail without the sizes of the full audit.
	isForShortForm bool
}

func newMutant(tests, finding string, edits []overlay.Edit) mutant {
	return mutant{tests: tests, finding: finding, edits: edits}
}

func newEdit(path, oldText, newText string) []overlay.Edit {
	return []overlay.Edit{overlay.NewEdit("../../"+path, oldText, newText)}
}

// newTagMutant adds the field Label to the commit of a segment of tags. statement fills it, before the code in tags.go that starts with anchor.
func newTagMutant(finding, anchor, statement string) mutant {
	return mutant{tests: "TestCluster/other_bytes", finding: finding, isForShortForm: true, edits: slices.Concat(
		newEdit("internal/catalog/object.go", "type WrittenSegment struct {", "type WrittenSegment struct { Label []byte"),
		newEdit("tags.go", `"bytes"`, `"bytes"; "crypto/sha256"`), newEdit("tags.go", anchor, "_ = sha256.Size; "+statement+"\n"+anchor))}
}

const (
	// zeroSource is an entropy source that a mutant declares. It still fails with its inner one, as the workload expects.
	zeroSource = "type zeroSource struct{ inner entropy.Source }\nfunc (z zeroSource) Fill(p []byte) error { defer clear(p); return z.inner.Fill(p) }\n"
	// unexplainedOrLeaked matches the findings of the linear analysis.
	unexplainedOrLeaked = `not a linear function|Should be zero, but was`
)

var mutants = map[string]mutant{
	"no random symbols from row 64 on": newMutant("TestRealSizes", unexplainedOrLeaked, newEdit("internal/coding/segment/encoder.go",
		"offset int, data [][]byte) error {\n",
		"offset int, data [][]byte) error {\nif blockIndex > 64 { copied := *e; copied.source = zeroSource{e.source}; e = &copied }\n"+
			"return e.encodeMutatedBlocks(w, code, blockIndex, shares, offset, data)\n}\n"+zeroSource+
			"func (e *Encoder) encodeMutatedBlocks(w *rowWorkspace, code *mrlrc.Code, blockIndex int64, shares [][]byte, offset int, data [][]byte) error {\n")),
	"the pieces of an extent share one key": newMutant("TestCluster/extents", `does not decrypt`, newEdit("internal/coding/segment/chunk.go",
		"if c.isPiece {\n", "if c.isPiece && false {\n")),
	"the nonce of a piece counts from its first row": newMutant("TestCluster/extents", `does not decrypt`, newEdit("internal/coding/segment/chunk.go",
		"uint64(row.index))", "uint64(row.index-format.baseRow))")),
	"a dealer repeats its pad every 16 KiB": newMutant("TestLargestJobs", unexplainedOrLeaked, newEdit("internal/coding/mrlrc/pad.go",
		"w.outputs = appendShares(w.outputs[:0], outputs, s.dependent)",
		"for _, input := range w.inputs { for offset := 16 << 10; offset < len(input); offset += 16 << 10 { copy(input[offset:], input[:16<<10]) } }\n"+
			"w.outputs = appendShares(w.outputs[:0], outputs, s.dependent)")),
	"a pad is never drawn beyond 1 MiB": newMutant("TestLongestLanes", unexplainedOrLeaked+`|stale bytes`, newEdit("internal/coding/entropy/buffers.go",
		"err = source.Fill(buffers[0])", "err = source.Fill(buffers[0][:min(len(buffers[0]), 1<<20)])")),
	"pooled buffers are sent after an error": newMutant("TestRealSizes", `stale bytes|plaintext in`, newEdit("internal/client/upload/write_batch.go",
		"\t\tb.attempt.abort(err)\n", "\t\ttime.AfterFunc(2*time.Second, func() { b.attempt.abort(err) })\n")),
	"the gateway logs an MD5": newMutant("TestGatewayLogsAndMetrics", `Should be empty`, newEdit("internal/gateway/put.go",
		`r.setHeader("ETag"`, `g.options.Logger.Debug("stored", "md5", body.GetValue(checksum.MD5).Text)`+"\n"+`r.setHeader("ETag"`)),
	"the access log has a checksum": newMutant("TestGatewayLogsAndMetrics", `Should be empty`, newEdit("internal/gateway/request.go",
		`Prefix: r.query`, `Prefix: r.Header.Get("X-Amz-Checksum-Crc32") + r.query`)),
	"a gateway metric has the content type": newMutant("TestGatewayLogsAndMetrics", `Should be empty`, slices.Concat(
		newEdit("internal/gateway/metrics/metrics.go", "m.requests.WithLabelValues(operation,", `m.requests.WithLabelValues(strings.Fields(operation)[0],`),
		newEdit("internal/gateway/metrics/metrics.go", `"strconv"`, `"strconv"; "strings"`),
		newEdit("internal/gateway/gateway.go", "RecordRequest(r.operation,", `RecordRequest(r.operation + " " + r.Header.Get("Content-Type"),`))),
	"an error names the segment key": newMutant("TestRealSizes", `a secret symbol in`, newEdit("internal/coding/segment/encoder.go",
		`block %d: %w", blockIndex, err)`, `block %d under %x: %w", blockIndex, e.key, err)`)),
	"a server ignores entropy_device": newMutant("TestEntropyDevice", `is not greater than or equal`, newEdit("internal/server/server.go",
		"entropy.Open(s.config.EntropyDevice)", `entropy.Open("")`)),
	"a client ignores entropy_device": newMutant("TestEntropyDevice", `is not greater than or equal`, newEdit("client.go",
		"entropy.OpenWithTimeout(settings.EntropyDevice,", `entropy.OpenWithTimeout("",`)),
	"the generator has a fixed key": newMutant("TestRealSizes", `repeated a symbol|cycle test`, newEdit("internal/coding/entropy/chacha.go",
		"\treturn s.fillStream(p, s.kernel)\n}\n", "return s.fillStream(p, zeroKey{})\n}\ntype zeroKey struct{}\nfunc (zeroKey) Fill(p []byte) error { clear(p); return nil }\n")),
	"the threshold is 1 too low": newMutant("TestSmallCodeWithEveryServerSet", `dimensions leak`, newEdit("internal/repair/dealers.go",
		"threshold := e.randomCount\n", "threshold := e.randomCount - 1\n")),
	"the mask comes from the dealers alone": newMutant("TestSmallCodeWithEveryServerSet", `dimensions leak`, newEdit("internal/repair/dealers.go",
		"p.maskDealers = handlers[:position+1]", "p.maskDealers = handlers[:min(position+1, len(p.Dealers))]")),
	"two lanes have the same pad": newMutant("TestSmallCodeWithEveryServerSet", `dimensions leak`, newEdit("internal/coding/mrlrc/pad.go",
		"row[c] = gf64.Mul(uint64(c), inverses[r^c])", "if row[c] = gf64.Mul(uint64(c), inverses[r^c]); r == 2 { row[c] = coefficients[dealerCount+c] }")),
	"the padding of a lane is not cleared": newMutant("TestSmallCodeWithEveryServerSet", unexplainedOrLeaked, newEdit("internal/repair/roles.go",
		"\tclear(padded[a.getJobBytes():])\n\treturn padded", "\treturn padded")),
	"a relay without a share deals zeros": newMutant("TestRelaysWithEverySetOfIndexes", `dimensions leak`, newEdit("internal/repair/deal.go",
		"\t\t\tmatrix.Apply(", "for _, input := range inputs { if !a.isHolder && len(input) > maskBytes { clear(input) } }\nmatrix.Apply(")),
	"the lanes above 12 repeat the pads": {tests: "TestLargestJobs", finding: unexplainedOrLeaked, isForShortForm: true,
		edits: newEdit("internal/coding/mrlrc/pad.go", "row[c] = gf64.Mul(uint64(c), inverses[r^c])",
			"if row[c] = gf64.Mul(uint64(c), inverses[r^c]); r >= 12 { row[c] = coefficients[(r-12)*dealerCount+c] }")},
	"a change of tags names their values": newTagMutant(`Should be empty, but was \[\{\{`, "request.Tags, id = &written,",
		`written.Label = []byte(tags["checksum"])`),
	"the first tags of a version have a salted hash": newTagMutant(`Should be empty, but was \[".* in method`, "err := commit(ctx, &written)",
		`id := written.Record.Descriptor.ComputeID(); hash := sha256.Sum256(append(id[:], tags["checksum"]...)); written.Label = hash[:]`),
	"a report of a wrong share quotes the file": newMutant("TestCluster/other_bytes", `Should be empty`, slices.Concat(
		newEdit("internal/share/shareapi/shareapi.go", "type ReportCorruptRequest struct {", "type ReportCorruptRequest struct { Expected []byte"),
		newEdit("internal/client/download/segment_recovery.go", "\ts.reportWrongShares(servers, wrong, f.generation)\n", "\ts.reportWrongShares(servers, wrong, f.generation)\n"+
			"_ = shareapi.ReportCorrupt.Send(s.downloader.Transport, servers[0], &shareapi.ReportCorruptRequest{Expected: spans[0].plaintext.Bytes[:8]})\n"))),
}

// TestMutants shows that the audit finds leaks. It builds the audit once with each mutant, and requires it to report the leak.
func TestMutants(t *testing.T) {
	// The audit of one mutant uses about 8 cores.
	slots := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/8))
	for name, m := range mutants {
		t.Run(name, func(t *testing.T) {
			overlayPath := overlay.Write(t, m.edits...)
			if !*isFull && !*runsMutants {
				t.Skip("the edits still apply; the audit of each needs -mutants")
			}
			t.Parallel()
			slots <- struct{}{}
			defer func() { <-slots }()
			command := exec.CommandContext(t.Context(), "go", "test", cmp.Or(m.directory, "."), "-vet=off", "-overlay", overlayPath, "-failfast", "-run", m.tests)
			if m.directory == "" && !m.isForShortForm {
				command.Args = append(command.Args, "-real-sizes")
			}
			output, err := command.CombinedOutput()
			require.Error(t, err, "the mutant survived")
			finding := regexp.MustCompile(`.*(` + m.finding + `).*`).Find(output)
			require.NotNil(t, finding, "the audit failed for another reason: %.3000s", output)
			t.Logf("%.200s", bytes.TrimSpace(finding))
		})
	}
}
