package takeover

import (
	"context"

	"github.com/tinmoor/coset/internal/identity"
)

// RequestSignatures asks for the takeover of slot without the checks of an honest spare.
func RequestSignatures(ctx context.Context, options *Options, slot uint8) ([]identity.Signature, error) {
	request := &signRequest{Slot: slot, Claim: new(options.Credentials.SignSpareClaim(slot))}
	return collectSignatures(ctx, options, options.Credentials.GetConfig(), request)
}
