package coset

// SetWriteOnlyUploadLimit replaces maxCreatedUploadCount.
func (c *Client) SetWriteOnlyUploadLimit(count int) { c.createdUploads.Resize(count) }

// OmitWithdrawn lets a test supply the page that follows 10,000 withdrawn versions.
var OmitWithdrawn = (*Client).omitWithdrawn

// SetListAllPageLimit makes a listing of a few keys take several pages.
func (c *Client) SetListAllPageLimit(limit int) { c.listAllPageLimit = limit }
