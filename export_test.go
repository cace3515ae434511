package coset

// SetWriteOnlyUploadLimit replaces maxCreatedUploadCount.
func (c *Client) SetWriteOnlyUploadLimit(count int) { c.createdUploads.Resize(count) }
