package coset

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// MaxPersonLength limits the bytes of the name that WithPerson takes.
const MaxPersonLength = catalog.MaxPersonLength

// WithPerson returns a context whose operations the audit log attributes to person, beside this client's lab.
// The cluster does not verify the name. It fails with ErrPrecondition while the cluster cannot record one.
func (c *Client) WithPerson(ctx context.Context, person string) (context.Context, error) {
	if person == "" || len(person) > MaxPersonLength {
		return nil, errcode.New(errcode.Invalid, "person has %d bytes; expected 1 to %d", len(person), MaxPersonLength)
	}
	return catalog.WithPerson(ctx, person), nil
}
