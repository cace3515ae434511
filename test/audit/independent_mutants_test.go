package audit

import (
	"maps"
	"slices"
)

// independentMutants were chosen by a model that had not seen the others, nor the audit's code.
var independentMutants = map[string]mutant{
	"token leaves are not hashed": newMutant("TestCluster/writes", `secret of the write token`, newEdit("internal/coding/segment/write_key.go",
		"return s.hashNode(number, secret, []byte{byte(server.Group), byte(server.Group >> 8), server.Slot})", "return treeNode(secret)")),
	"an upload ID hashes the metadata": newMutant("TestCluster/other_bytes", `Should be empty`, slices.Concat(
		newEdit("multipart.go", `"hash"`, "\"crypto/sha256\"\n\"fmt\"\n\"hash\""),
		newEdit("multipart.go", "Key: key, ID: id}\n", "Key: key, ID: id}\nclear(upload.ID[7:])\n"+
			"digest := sha256.Sum256(fmt.Append(nil, upload, metadata))\ncopy(upload.ID[7:], digest[:])\n"))),
	"a refused request logs its MD5": newMutant("TestGatewayLogsAndMetrics", `Should be empty`, newEdit("internal/gateway/gateway.go",
		`r.getAccessRecord(), getErrorName(err),`,
		`r.getAccessRecord(), getErrorName(err)+map[bool]string{true: " " + r.Header.Get("Content-MD5")}[err != nil],`)),
	"the request counter has the content type": newMutant("TestGatewayLogsAndMetrics", `Should be empty`, newEdit("internal/gateway/gateway.go",
		"RecordRequest(r.operation,", `RecordRequest(r.operation + " " + r.Header.Get("Content-Type"),`)),
	"a fingerprint error quotes the computed value": newMutant("TestFailureTexts", `depend on the shares`, newEdit("internal/coding/segment/fingerprint.go",
		"in the block at offset %d\",\n\t\t\t\tshareIndex, id, shareOffset)",
		"in the block at offset %d; expected %x\",\n"+
			"shareIndex, id, shareOffset, fingerprinter.computeFingerprint(getBlockFactor(&id, blockIndex), data[:size]))")),
	"both projections have one mask": newMutant("TestScrubRevealsNothing", `a mask is not the symbol`, newEdit("internal/repair/deal.go",
		"err = draw(masks, maskIndexes)\n",
		"err = draw(masks, maskIndexes)\nfor index := range maskIndexes.All() { copy(masks[index][maskBytes/2:], masks[index]) }\n")),
	"a mismatch reports unmasked projections": newMutant("TestFailureTexts", `depend on the shares`, slices.Concat(
		newEdit("internal/repair/check.go", "\t\"slices\"\n", "\t\"slices\"\n\"crypto/subtle\"\n\"fmt\"\n"),
		newEdit("internal/repair/check.go", "\t\toutcome.Projections = slices.Concat(",
			"var own [projectionBytes]byte\nsubtle.XORBytes(own[:], outcome.Projections, a.masks[:])\n"+
				"outcome.Failure += fmt.Sprintf(\" (own projections %x)\", own)\noutcome.Projections = slices.Concat("))),
	"a scrub has 12 mask dealers": newMutant("TestScrubRevealsNothing", unexplainedOrLeaked, newEdit("internal/repair/dealers.go",
		"position >= e.getThreshold() {",
		"position >= e.getThreshold() || len(p.Targets) == 0 && position+1 == p.config.RandomCount {")),
}

func init() { maps.Copy(mutants, independentMutants) }
