package repair

import (
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// A local job cuts its ranges into three parts, each of which has its own threshold and so its own number of lanes.
// Each message holds one lane's width of every part, in this order.
const (
	// keyPart holds the key blocks. Its threshold is all of a group's rank but one.
	keyPart = iota
	// standardPart holds the data blocks that are not in reducedPart, at the threshold RandomCount.
	standardPart
	// reducedPart is empty unless the plan's threshold is below RandomCount. It then holds the first symbols of each full block, in
	// runs of equal length: run l is in lane l. The proof needs that assignment to be the same in every job, and no lane to be padded.
	reducedPart
	partCount
)

// laneLayout maps a local job's ranges to its lanes. It depends only on the plan and the items.
type laneLayout struct {
	attempt  *attempt
	packings [partCount]*mrlrc.Packing
	// widths holds the length of each part's lanes, and runBytes that of a run in reducedPart.
	widths   [partCount]int
	runBytes int
}

func newLaneLayout(a *attempt) *laneLayout {
	config := a.plan.config
	layout := &laneLayout{attempt: a}
	for part, threshold := range [partCount]int{config.Shape.GroupSize - 2, config.RandomCount, a.plan.Threshold} {
		layout.packings[part] = mrlrc.GetPacking(config.Shape.GroupSize, threshold)
	}
	standardBytes := a.plan.DataBytes
	if laneCount := layout.packings[reducedPart].GetLaneCount(); a.plan.Threshold < config.RandomCount {
		// The fingerprint and at least one other symbol stay in standardPart.
		layout.runBytes = (segment.BlockSize/gf64.SymbolSize - 2) / laneCount * gf64.SymbolSize
		for _, item := range a.items {
			layout.widths[reducedPart] += (int(item.Length) - item.getKeyBytes()) / segment.BlockSize * layout.runBytes
		}
		standardBytes -= laneCount * layout.widths[reducedPart]
	}
	layout.widths[keyPart] = getLaneWidth(a.plan.KeyBytes, layout.packings[keyPart].GetLaneCount())
	layout.widths[standardPart] = getLaneWidth(standardBytes, layout.packings[standardPart].GetLaneCount())
	return layout
}

// getLaneWidth returns the length, in whole symbols, of laneCount lanes that cover byteCount bytes.
func getLaneWidth(byteCount, laneCount int) int {
	return (byteCount/gf64.SymbolSize + laneCount - 1) / laneCount * gf64.SymbolSize
}

func (l *laneLayout) getMessageBytes() int {
	return l.widths[keyPart] + l.widths[standardPart] + l.widths[reducedPart]
}

// getLaneBytes returns the length of a buffer that holds all lanes, part by part.
func (l *laneLayout) getLaneBytes() (byteCount int) {
	for part, width := range l.widths {
		byteCount += l.packings[part].GetLaneCount() * width
	}
	return byteCount
}

// splitLanes returns the bytes of each part in a buffer of getLaneBytes bytes.
func (l *laneLayout) splitLanes(lanes []byte) (parts [partCount][]byte) {
	for part, width := range l.widths {
		length := l.packings[part].GetLaneCount() * width
		parts[part], lanes = lanes[:length], lanes[length:]
	}
	return parts
}

// visitParts calls visit for each part that is not empty, with its lanes and with its bytes in each of messages.
func (l *laneLayout) visitParts(lanes []byte, messages [][]byte, visit func(packing *mrlrc.Packing, lanes, values [][]byte) error) error {
	offset := 0
	for part, partBytes := range l.splitLanes(lanes) {
		packing, width := l.packings[part], l.widths[part]
		if width == 0 {
			continue
		}
		values := make([][]byte, len(messages))
		for slot, message := range messages {
			values[slot] = message[offset:][:width]
		}
		if err := visit(packing, splitBytes(partBytes, packing.GetLaneCount(), width), values); err != nil {
			return err
		}
		offset += width
	}
	return nil
}

// visitRuns calls visit with each run of ranges and its bytes in lanes. It zeroes the padding of lanes, which only keyPart and
// standardPart have.
func (l *laneLayout) visitRuns(ranges, lanes []byte, visit func(inRanges, inLanes []byte)) {
	parts := l.splitLanes(lanes)
	appendRun := func(part int, run []byte) {
		visit(run, parts[part][:len(run)])
		parts[part] = parts[part][len(run):]
	}
	laneCount, column := l.packings[reducedPart].GetLaneCount(), 0
	for _, item := range l.attempt.splitRanges(ranges) {
		appendRun(keyPart, item.key)
		data := item.data
		for ; l.runBytes > 0 && len(data) >= segment.BlockSize; data, column = data[segment.BlockSize:], column+l.runBytes {
			for lane := range laneCount {
				visit(data[lane*l.runBytes:][:l.runBytes], parts[reducedPart][lane*l.widths[reducedPart]+column:][:l.runBytes])
			}
			appendRun(standardPart, data[laneCount*l.runBytes:segment.BlockSize])
		}
		appendRun(standardPart, data)
	}
	clear(parts[keyPart])
	clear(parts[standardPart])
}
