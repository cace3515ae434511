package catalog

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/topology"
)

// The body of a request names the caller's lineage, so that a server answers only from that catalog or a later one. It holds the
// catalog ID and the index in 8 bytes each. It is empty until the first recovery or restore, because no catalog precedes that lineage.
const requestLineageSize = 16

// DecodeRequestLineage returns the lineage in the body of a request, without its voters, or nil.
func DecodeRequestLineage(body []byte) *topology.Lineage {
	if len(body) != requestLineageSize {
		return nil
	}
	return &topology.Lineage{CatalogID: binary.LittleEndian.Uint64(body), Index: binary.LittleEndian.Uint64(body[requestLineageSize/2:])}
}
