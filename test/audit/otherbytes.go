package audit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"reflect"
	"time"
	"unicode"

	"github.com/fxamacker/cbor/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// shareOwners maps each symbol of the known shares to its share index.
type shareOwners map[uint64]uint8

func indexShareSymbols(owners shareOwners, segments []*writtenSegment) shareOwners {
	for _, s := range segments {
		for index, share := range s.shares {
			for _, symbol := range decodeSymbols(share) {
				owners[symbol] = uint8(index)
			}
		}
	}
	return owners
}

// removeOwnSymbols returns data without the symbols of one share index, at any alignment.
func (o shareOwners) removeOwnSymbols(data []byte, shareIndex int) (remainder []byte) {
	for len(data) >= gf64.SymbolSize {
		if owner, isSymbol := o[binary.LittleEndian.Uint64(data)]; isSymbol && int(owner) == shareIndex {
			data = data[gf64.SymbolSize:]
		} else {
			remainder, data = append(remainder, data[0]), data[1:]
		}
	}
	return append(remainder, data...)
}

// channel is a class of recorded bytes: the disks, the texts, or one method in one direction.
type channel struct {
	method                                   transport.Method
	isDisk, isText, isResponse, isFromClient bool
}

// token is a window of a channel's bytes, or the length of one of its messages.
type token struct {
	channel
	window   [4]byte
	isLength bool
}

// collectTokens returns the tokens of all recorded bytes other than the symbols, which the linear forms cover.
func collectTokens(config *topology.Config, owners shareOwners, r *recording) map[token]bool {
	tokens := map[token]bool{}
	addBytes := func(c channel, data []byte) {
		for ; len(data) > 0; data = data[1:] {
			t := token{channel: c}
			copy(t.window[:], data)
			tokens[t] = true
		}
	}
	for _, m := range r.messages {
		c := channel{method: m.method, isResponse: m.isResponse, isFromClient: m.sender == clientID}
		addBytes(c, m.header)
		if !m.hasSymbols() {
			addBytes(c, m.body)
		}
		length := token{channel: c, isLength: true}
		binary.LittleEndian.PutUint32(length.window[:], uint32(len(m.body)))
		tokens[length] = true
	}
	// A window of digits says little, so a text's tokens are the hashes of its words.
	for _, text := range r.texts {
		for word := range bytes.FieldsFuncSeq(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
			t := token{channel: channel{isText: true}}
			binary.LittleEndian.PutUint32(t.window[:], crc32.ChecksumIEEE(word))
			tokens[t] = true
		}
	}
	for server, writes := range r.diskWrites {
		index, _ := config.GetShareIndex(server)
		for _, written := range writes {
			addBytes(channel{isDisk: true}, owners.removeOwnSymbols(written, index))
		}
	}
	return tokens
}

// distinguisher finds the tokens that occur in every run on one file and in no run on another.
type distinguisher struct {
	// suspects holds those tokens for each file. It is nil until the first pair of runs.
	suspects [2]map[token]bool
}

// addRuns takes one run on each file and returns the number of suspects that remain.
func (d *distinguisher) addRuns(runs [2]map[token]bool) int {
	for file := range runs {
		if d.suspects[file] == nil {
			d.suspects[file] = maps.Clone(runs[file])
		}
		maps.DeleteFunc(d.suspects[file], func(t token, _ bool) bool { return !runs[file][t] || runs[1-file][t] })
	}
	return len(d.suspects[0]) + len(d.suspects[1])
}

// collectOpaqueValues returns the header values that could hold a salted hash, from all that the client
// sends and from the share and repair methods: strings of at least 4 bytes, and integers above 32 bits other
// than the time. It omits the identifiers that it can recompute from public values and nonces. The map's values say
// where each was found.
func collectOpaqueValues(r *recording, segments map[segment.ID]*writtenSegment, nonces []repair.Nonce) (map[string]string, error) {
	values := map[string]string{}
	for _, m := range r.messages {
		if m.isError || len(m.header) == 0 || m.sender != clientID && !m.isRepair() && m.method&^0xff != transport.ShareMethods {
			continue
		}
		// A probe's response is a bitmap of the stored shares. Only the distinguisher covers it.
		if m.method == shareapi.Probe.Method && m.isResponse {
			continue
		}
		var header any
		if err := cbor.Unmarshal(m.header, &header); err != nil {
			return nil, fmt.Errorf("header of method %#x: %w", m.method, err)
		}
		waitDuration := findWaitDuration(m)
		visitOpaqueValues(header, func(value string) {
			if value != waitDuration {
				values[value] = fmt.Sprintf("method %#x", m.method)
			}
		})
	}
	for _, s := range segments {
		tag := catalog.GetTag(s.id)
		delete(values, string(s.id[:]))
		delete(values, string(tag[:]))
	}
	for _, part := range r.listAppendedParts() {
		id := part.ComputeID()
		delete(values, string(id[:]))
	}
	// Probes run in the background, so their field names may occur in the runs on one file only.
	for field := range reflect.TypeFor[shareapi.ProbeRequest]().Fields() {
		delete(values, field.Name)
	}
	jobs, err := listJobs(r.messages)
	for _, job := range jobs {
		id, itemsHash := job.Plan.ComputeID(), repair.NewJob(job.Plan, job.Items, nil).Plan.ItemsHash
		delete(values, string(id[:]))
		delete(values, string(itemsHash[:]))
		for _, value := range recomputeRunValues(&job.Plan, values, nonces) {
			delete(values, string(value[:]))
		}
	}
	return values, err
}

// findWaitDuration returns the opaque value of the throttle's wait in a repair's outcome, or "". On a busy machine its nanoseconds
// exceed 32 bits, but whole milliseconds below a minute hold only 16, which is less than any small integer can.
func findWaitDuration(m message) string {
	if !m.isResponse || m.method != repair.RunEndpoint.Method && m.method != repair.CheckEndpoint.Method {
		return ""
	}
	outcome, err := repair.RunEndpoint.DecodeResponse(m.header)
	if err != nil || outcome.Wait == nil || outcome.Wait.Duration < 0 || outcome.Wait.Duration >= time.Minute ||
		outcome.Wait.Duration%time.Millisecond != 0 {
		return ""
	}
	return string(binary.LittleEndian.AppendUint64(nil, uint64(outcome.Wait.Duration)))
}

func visitOpaqueValues(value any, visit func(string)) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			visitOpaqueValues(element, visit)
		}
	case map[any]any:
		for key, element := range value {
			visitOpaqueValues([]any{key, element}, visit)
		}
	case []byte:
		visitOpaqueValues(string(value), visit)
	case string:
		if len(value) >= 4 {
			visit(value)
		}
	case int64:
		visitOpaqueValues(uint64(-value), visit)
	case uint64:
		if value > math.MaxUint32 && time.Since(time.Unix(0, int64(value))).Abs() > time.Hour {
			visit(string(binary.LittleEndian.AppendUint64(nil, value)))
		}
	}
}
