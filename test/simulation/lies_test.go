package simulation

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// forgedMapVersion is above the version of every true map.
const forgedMapVersion = 1 << 62

// message is a request, or the response to request.
type message struct {
	method                transport.Method
	sender                topology.ServerID
	request, header, body []byte
	err                   error
}

func (m *message) isResponse() bool { return m.request != nil }

// lie changes a liar's message, or leaves it as it is. It may change body in place, but not header.
type lie func(*coalition, *message)

var lies = map[string]lie{
	"forged-map":            (*coalition).forgeMap,
	"false-statements":      (*coalition).declareLiveSegmentDead,
	"false-acknowledgement": (*coalition).acknowledgeMutation,
	"replay":                (*coalition).replayMessage,
	"refusal":               (*coalition).refuseRequest,
	"wrong-symbols":         (*coalition).changeSymbols,
	"random-field":          (*coalition).changeField,
}

// knowledge is what a coalition has to lie with.
type knowledge struct {
	liveSegments []*trackedSegment
	// firstHeaders holds the first true message of each kind.
	firstHeaders map[messageKind][]byte
}

// messageKind has the request of a response. sender is nil for the first message of any server.
type messageKind struct {
	method  transport.Method
	request string
	sender  any
}

func newKnowledge(liveSegments []*trackedSegment) knowledge {
	return knowledge{liveSegments, map[messageKind][]byte{}}
}

// listKinds returns the kinds of m, the most specific first.
func (m *message) listKinds() []messageKind {
	if !m.isResponse() {
		return []messageKind{{m.method, "", m.sender}}
	}
	return []messageKind{{m.method, string(m.request), m.sender}, {m.method, string(m.request), nil}, {m.method, "any", m.sender}}
}

func (k *knowledge) learnFromMessage(sent *message, isLiar bool) {
	for _, kind := range sent.listKinds() {
		isUseful := isLiar || kind.sender == nil && isCatalogMethod(sent.method)
		if isUseful && sent.err == nil && k.firstHeaders[kind] == nil {
			k.firstHeaders[kind] = bytes.Clone(sent.header)
		}
	}
}

func isCatalogMethod(method transport.Method) bool { return method&0xff00 == transport.CatalogMethods }

// changeHeader decodes the header of sent as a Value, if it is one, and encodes it again after change.
func changeHeader[Value any](sent *message, change func(*Value)) {
	var value Value
	if codec.Unmarshal(sent.header, &value) == nil {
		change(&value)
		sent.header = codec.Marshal(&value)
	}
}

// forgeMap offers a map with a higher version, in which the liars are voters, a zone is down and repair is paused.
func (c *coalition) forgeMap(sent *message) {
	switch {
	case sent.method == transport.MembershipMethods && !sent.isResponse():
		changeHeader(sent, func(poll *[]any) { (*poll)[0] = uint64(forgedMapVersion) })
	case sent.method == catalog.MapEndpoint.Method && sent.isResponse():
		running := c.GetServer(sent.sender)
		var forged *topology.Map
		if running == nil || codec.Unmarshal(codec.Marshal(running.Catalog.GetCachedMap()), &forged) != nil || forged == nil {
			return
		}
		forged.Version, forged.Voters, forged.Repair.Paused = forgedMapVersion, append(slices.Clone(c.servers), forged.Voters[0]), true
		for _, group := range c.config.ListZoneGroups((c.config.FindGroup(sent.sender.Group).Zone + 1) % c.config.Shape.ZoneCount) {
			clear(forged.FindGroup(group).Servers)
		}
		changeHeader(sent, func(reply *catalog.Reply[catalog.MapResponse]) {
			reply.Value = cmp.Or(reply.Value, new(catalog.MapResponse))
			reply.Value.Map = forged
		})
	}
	if isCatalogMethod(sent.method) && sent.isResponse() {
		changeHeader(sent, func(reply *catalog.Reply[cbor.RawMessage]) { reply.MapVersion = forgedMapVersion })
	}
}

// declareLiveSegmentDead names a live segment in each statement about a share.
func (c *coalition) declareLiveSegmentDead(sent *message) {
	falsify := func(statements []catalog.Statement) {
		for index := range statements {
			statements[index] = catalog.Statement{ID: c.liveSegments[0].id, State: catalog.ShareDead}
		}
	}
	switch {
	case !sent.isResponse():
	case sent.method == catalog.ClassifyEndpoint.Method:
		changeHeader(sent, func(reply *catalog.Reply[[]catalog.Statement]) {
			falsify(*cmp.Or(reply.Value, new([]catalog.Statement)))
		})
	case sent.method == catalog.DeadLogEndpoint.Method:
		changeHeader(sent, func(reply *catalog.Reply[catalog.DeadLogPage]) {
			falsify(cmp.Or(reply.Value, new(catalog.DeadLogPage)).Statements)
		})
	}
}

// acknowledgeMutation claims to lead the catalog, and to have committed every write.
func (c *coalition) acknowledgeMutation(sent *message) {
	if !isCatalogMethod(sent.method) || !sent.isResponse() {
		return
	}
	changeHeader(sent, func(reply *catalog.Reply[cbor.RawMessage]) { reply.Leader = &sent.sender })
	var mutation catalog.Mutation
	if sent.method == catalog.MutateEndpoint.Method && codec.Unmarshal(sent.request, &mutation) == nil && mutation.Commit != nil {
		record := mutation.Commit.Head.Record
		version := &catalog.VersionSummary{ID: catalog.GetTag(record.Descriptor.ComputeID()), Size: record.DataLength}
		changeHeader(sent, func(reply *catalog.Reply[catalog.MutationResult]) {
			reply.Value = &catalog.MutationResult{Version: version}
		})
	}
}

// replayMessage repeats the first message of the same kind: an old version, listing, map, report or acknowledgement.
func (c *coalition) replayMessage(sent *message) {
	for _, kind := range sent.listKinds() {
		if first := c.firstHeaders[kind]; first != nil && !bytes.Equal(first, sent.header) {
			sent.header, sent.err = first, nil
			return
		}
	}
}

func (c *coalition) refuseRequest(sent *message) {
	codes := []errcode.Code{
		errcode.NotFound, errcode.BucketNotFound, errcode.UploadNotFound, errcode.Precondition, errcode.Permission, errcode.Invalid,
		errcode.Stale, errcode.Corrupt, errcode.Overloaded,
	}
	if sent.isResponse() && c.lieRandom.IntN(2) == 0 {
		sent.err = errcode.New(drawElement(c.lieRandom, codes), "the liar refuses")
	}
}

// changeSymbols changes a share, a pad, a sum or a projection, and keeps the fingerprint of a first block valid.
func (c *coalition) changeSymbols(sent *message) {
	if len(sent.body) >= 2*gf64.SymbolSize {
		repairtest.AddUndetectedError(sent.body)
	}
}

// changeField changes one random value in the header of any message.
func (c *coalition) changeField(sent *message) {
	changeHeader(sent, func(value *any) { *value = c.changeValue(*value) })
}

func (c *coalition) changeValue(value any) any {
	random := c.lieRandom
	switch typed := value.(type) {
	case bool:
		return !typed
	case uint64:
		return drawElement(random, []uint64{0, 1, typed - 1, typed + 1, 2 * typed, math.MaxInt32, math.MaxInt64})
	case []byte:
		if id := c.liveSegments[0].id; len(typed) == len(id) {
			return id[:]
		}
		return bytes.Repeat([]byte{drawElement(random, []byte{0, 0xff})}, len(typed))
	case []any:
		if len(typed) == 0 {
			return nil
		}
		switch index := random.IntN(len(typed)); random.IntN(12) {
		case 0:
			return slices.Delete(typed, index, index+1)
		case 1:
			return append(typed, typed[index])
		default:
			typed[index] = c.changeValue(typed[index])
		}
		return typed
	case map[any]any:
		keys := slices.SortedFunc(maps.Keys(typed), func(a, b any) int { return bytes.Compare(codec.Marshal(a), codec.Marshal(b)) })
		for _, key := range drawSubset(random, keys, 1) {
			if typed[key] = c.changeValue(typed[key]); random.IntN(8) == 0 {
				delete(typed, key)
			}
		}
		return typed
	default:
		return nil
	}
}
