package audit

import (
	"fmt"

	"github.com/tinmoor/coset/internal/topology"
)

// tokenSecret is the start of a write token: the part that only the token's own server may see.
type tokenSecret [16]byte

// findStrayTokenSecrets returns an error if the secret of a server's write token occurs, at any alignment, in a text or in
// a message other than the client's to that server. Recomputing the tokens cannot show that, because it uses the product's derivation.
func (r *recording) findStrayTokenSecrets() (err error) {
	owners := map[tokenSecret]topology.ServerID{}
	for _, m := range r.messages {
		if !m.isWrite() {
			continue
		}
		if request, err := m.decodeWrite(); err == nil && len(request.Token) >= len(tokenSecret{}) {
			owners[tokenSecret(request.Token)] = m.receiver
		}
	}
	checkBytes := func(data []byte, receiver topology.ServerID, location string) {
		for ; len(data) >= len(tokenSecret{}); data = data[1:] {
			if owner, isSecret := owners[tokenSecret(data)]; isSecret && owner != receiver {
				err = fmt.Errorf("the secret of the write token of %s in %s", owner, location)
			}
		}
	}
	others := &recording{texts: r.texts}
	for _, m := range r.messages {
		if m.isWrite() {
			checkBytes(m.header, m.receiver, "a write to "+m.receiver.String())
		} else {
			others.messages = append(others.messages, m)
		}
	}
	others.visitOtherBytes(func(data []byte, location string) { checkBytes(data, clientID, location) })
	return err
}
