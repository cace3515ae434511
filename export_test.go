package coset

// SetWriteOnlyUploadLimit replaces maxWriteOnlyUploadCount.
func (c *Client) SetWriteOnlyUploadLimit(count int) { c.writeOnlyUploads.Resize(count) }
