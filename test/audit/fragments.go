package audit

import (
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// joinFragments returns messages with each fragmented repair message whole, in the position of its last fragment. One that
// an aborted job left incomplete loses its body: it is a prefix of a message whose complete form other jobs show.
func joinFragments(messages []message) (joined []message) {
	type stream struct {
		sender, receiver topology.ServerID
		job              repair.JobID
		kind             repair.Kind
		position         int
	}
	prefixes := map[stream][]byte{}
	for _, m := range messages {
		if m.method == repair.DeliverEndpoint.Method && !m.isResponse {
			if delivery, err := repair.DeliverEndpoint.DecodeRequest(m.header); err == nil && delivery.Offset+delivery.RemainingBytes > 0 {
				key := stream{m.sender, m.receiver, delivery.Job, delivery.Kind, delivery.Position}
				if m.body = append(prefixes[key][:delivery.Offset], m.body...); delivery.RemainingBytes > 0 {
					prefixes[key], m.body = m.body, nil
				}
			}
		}
		joined = append(joined, m)
	}
	return joined
}
