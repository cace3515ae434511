package transfer

// BulkMessageSize is the share length above which a message yields to small requests and can
// be withdrawn. Smaller messages cost less than their cancellation.
const BulkMessageSize = 8 << 10

// SkipShareBytes removes the first byteCount bytes from each of shares that is not nil.
func SkipShareBytes(shares [][]byte, byteCount int) {
	for index, share := range shares {
		if share != nil {
			shares[index] = share[byteCount:]
		}
	}
}
