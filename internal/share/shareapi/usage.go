package shareapi

import "github.com/tinmoor/coset/internal/transport"

// HasShares tells another server whether this one stores or quarantines any share. It needs no catalog.
var HasShares = transport.Endpoint[struct{}, bool]{Method: 0x130, Priority: transport.Interactive}
