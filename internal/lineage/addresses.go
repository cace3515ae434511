package lineage

import (
	"context"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

// AnnounceAddresses offers an administrator's configuration to all servers, and fails unless a lineage quorum answers. A restore
// may depend on replacements at new addresses, and has no catalog through which to apply them.
func (t *Tracker) AnnounceAddresses(ctx context.Context, client *transport.Client) error {
	config, request := t.credentials.GetConfig(), &ExchangeRequest{Query: t.NewQuery(), SignedConfig: t.credentials.GetSignedConfig()}
	if count := len(t.sendExchange(ctx, client, config.ListServers(), config.CountServers(), request)); count < config.CountLineageQuorum() {
		return errcode.New(errcode.Unavailable, "%d servers have received the addresses of configuration %d, and %d must; run the command again",
			count, config.Serial, config.CountLineageQuorum())
	}
	return nil
}

// AcceptAddresses applies signed if it moves a server to another address and removes none. Any other configuration waits for the
// checks of the catalog, and so does one that this process would refuse.
func (t *Tracker) AcceptAddresses(signed []byte) error {
	if !t.hasNewAddresses(signed) {
		return nil
	}
	return t.ApplyUpdate(&Update{SignedConfig: signed})
}

func (t *Tracker) hasNewAddresses(signed []byte) (hasNewAddress bool) {
	current := t.credentials.GetConfig()
	next, err := t.credentials.VerifySignedConfig(signed)
	if err != nil || next.Serial <= current.Serial || current.CheckSuccessor(next) != nil {
		return false
	}
	for _, server := range current.ListServers() {
		address, _ := current.GetAddress(server)
		nextAddress, exists := next.GetAddress(server)
		if !exists {
			return false
		}
		hasNewAddress = hasNewAddress || nextAddress != address
	}
	return hasNewAddress
}
