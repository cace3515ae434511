package transport

import "github.com/tinmoor/coset/internal/identity"

// GetCredentials returns ClientOptions.Credentials, whose configuration gives the servers' addresses and share indexes.
func (c *Client) GetCredentials() *identity.Credentials { return c.options.Credentials }
