package health

import "github.com/dustin/go-humanize"

// FormatBytes returns count in decimal units, such as "83 MB". A negative count is shown as 0.
func FormatBytes(count int64) string { return humanize.Bytes(uint64(max(0, count))) }
