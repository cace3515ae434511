package health

import (
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// FormatBytes returns count in decimal units, such as "83 MB". A negative count is shown as 0.
func FormatBytes(count int64) string { return humanize.Bytes(uint64(max(0, count))) }

// FormatCount returns count followed by singular or plural, such as "1 segment lacks" or "1,200 segments lack".
func FormatCount[Count int | int64](count Count, singular, plural string) string {
	return humanize.Comma(int64(count)) + " " + english.PluralWord(int(count), singular, plural)
}
