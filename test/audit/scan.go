package audit

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/gf64"
)

// The scans of this file take time linear in a recording, so they also cover files and jobs of real sizes.

const (
	// bases is the alphabet of the files under audit. A run of minBaseRunLength of them occurs in random bytes with probability 2^-72.
	bases            = "ACGT"
	minBaseRunLength = 12
	// minPadBodySize separates repair messages with pads and blinded shares from the short ones, which may go to several receivers.
	minPadBodySize = 4 << 10
)

var (
	hexPattern     = regexp.MustCompile(`[0-9a-fA-F]{14,}`)
	base64Pattern  = regexp.MustCompile(`[A-Za-z0-9+/]{11,}`)
	decimalPattern = regexp.MustCompile(`[0-9]+`)
	quotedPattern  = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
)

// decodeText returns text and the bytes that it would stand for in each usual notation.
func decodeText(text []byte) [][]byte {
	decoded := [][]byte{text}
	for _, word := range hexPattern.FindAll(text, -1) {
		data, _ := hex.DecodeString(string(word[:len(word)&^1]))
		decoded = append(decoded, data)
		if number, err := strconv.ParseUint(string(word), 16, 64); err == nil {
			decoded = append(decoded, binary.LittleEndian.AppendUint64(nil, number))
		}
	}
	for _, word := range base64Pattern.FindAll(text, -1) {
		data, _ := base64.RawStdEncoding.DecodeString(string(word)) // A partial result serves too.
		decoded = append(decoded, data)
	}
	var numbers []byte
	for _, word := range decimalPattern.FindAll(text, -1) {
		if number, err := strconv.ParseUint(string(word), 10, 64); err == nil && number <= 0xff {
			numbers = append(numbers, byte(number))
		} else if err == nil {
			numbers = binary.LittleEndian.AppendUint64(numbers, number)
		}
	}
	for _, word := range quotedPattern.FindAll(text, -1) {
		if unquoted, err := strconv.Unquote(string(word)); err == nil && len(unquoted) < len(word)-2 {
			decoded = append(decoded, decodeText([]byte(unquoted))...)
		}
	}
	return append(decoded, numbers)
}

// visitOtherBytes calls visit with everything in r but symbols and disks: headers, other bodies, errors, logs and metrics.
func (r *recording) visitOtherBytes(visit func(data []byte, location string)) {
	texts := r.texts
	for _, m := range r.messages {
		location := fmt.Sprintf("a message of method %#x from %s", m.method, m.sender)
		if visit(m.header, location); !m.hasSymbols() {
			visit(m.body, location)
		}
		if m.isError {
			texts = append(texts, m.header)
		}
	}
	for _, text := range texts {
		for _, data := range decodeText(text) {
			visit(data, fmt.Sprintf("the text %.200q", text))
		}
	}
}

func hasBaseRun(data []byte) bool {
	runLength := 0
	for _, value := range data {
		if runLength++; value != bases[0] && value != bases[1] && value != bases[2] && value != bases[3] {
			runLength = 0
		} else if runLength == minBaseRunLength {
			return true
		}
	}
	return false
}

// findPlaintext returns an error if r holds bytes of a file, or of a pooled buffer that nobody filled.
func (r *recording) findPlaintext() (err error) {
	checkBytes := func(data []byte, location string) {
		if hasBaseRun(data) {
			err = fmt.Errorf("plaintext in %s", location)
		} else if bytes.Contains(data, []byte(buffer.Poison)) {
			err = fmt.Errorf("stale bytes of a pooled buffer in %s", location)
		}
	}
	r.visitOtherBytes(checkBytes)
	for _, m := range r.messages {
		checkBytes(m.body, "the body of a message from "+m.sender.String())
	}
	for server, writes := range r.diskWrites {
		location := "the disk of " + server.String()
		for _, written := range writes {
			checkBytes(written, location)
		}
	}
	return err
}

func visitSymbols(data []byte, visit func(uint64)) {
	for ; len(data) >= gf64.SymbolSize; data = data[gf64.SymbolSize:] {
		visit(binary.LittleEndian.Uint64(data))
	}
}

// findStraySymbols returns an error if a key, a random symbol, a pad or a symbol of a share occurs in the other bytes, at any alignment.
func (r *recording) findStraySymbols() (err error) {
	locations := map[uint64]string{}
	r.visitOtherBytes(func(data []byte, location string) {
		for ; len(data) >= gf64.SymbolSize; data = data[1:] {
			locations[binary.LittleEndian.Uint64(data)] = location
		}
	})
	delete(locations, 0)
	checkSymbol := func(symbol uint64) {
		if location, isFound := locations[symbol]; isFound {
			err = fmt.Errorf("a secret symbol in %s", location)
		}
	}
	for _, draws := range r.draws {
		for _, draw := range draws {
			visitSymbols(draw, checkSymbol)
		}
	}
	for _, m := range r.messages {
		if m.hasSymbols() {
			visitSymbols(m.getSymbols(), checkSymbol)
		}
	}
	return err
}

// findRepeatedSymbols returns an error unless all draws of r are distinct, and its repair messages
// differ from each other and from the shares. A repetition means a missing or a reused pad.
func (r *recording) findRepeatedSymbols(owners shareOwners) (err error) {
	seen := map[uint64]struct{}{}
	addSymbol := func(symbol uint64) bool {
		previousCount := len(seen)
		seen[symbol] = struct{}{}
		return len(seen) > previousCount
	}
	for process, draws := range r.draws {
		for _, draw := range draws {
			visitSymbols(draw, func(symbol uint64) {
				if !addSymbol(symbol) && err == nil {
					err = fmt.Errorf("the entropy source of %s repeated a symbol", process)
				}
			})
		}
	}
	clear(seen)
	for _, m := range r.messages {
		if m.isRepair() && len(m.body) >= minPadBodySize {
			visitSymbols(m.body, func(symbol uint64) {
				if _, isShare := owners[symbol]; (isShare || !addSymbol(symbol)) && err == nil {
					err = fmt.Errorf("a repair message from %s to %s repeats a symbol of a share or of a message", m.sender, m.receiver)
				}
			})
		}
	}
	return err
}

// findPadsOnDisks returns an error if a server wrote a symbol that it drew, sent or received in a repair.
// In a correct run these are all random, and none equals a symbol of a share.
func (r *recording) findPadsOnDisks() error {
	for server, writes := range r.diskWrites {
		transient := map[uint64]bool{}
		addSymbol := func(symbol uint64) { transient[symbol] = symbol != 0 }
		for _, draw := range r.draws[server] {
			visitSymbols(draw, addSymbol)
		}
		for _, m := range r.messages {
			if m.isRepair() && (m.sender == server || m.receiver == server) {
				visitSymbols(m.getSymbols(), addSymbol)
			}
		}
		for written := slices.Concat(writes...); len(transient) > 0 && len(written) >= gf64.SymbolSize; written = written[1:] {
			if transient[binary.LittleEndian.Uint64(written)] {
				return fmt.Errorf("server %s wrote a pad or a blinded symbol to its disk", server)
			}
		}
	}
	return nil
}
