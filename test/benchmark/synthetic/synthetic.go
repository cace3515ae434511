// Package synthetic describes the entries that test/benchmark/catalog generates.
package synthetic

import "fmt"

const (
	// ObjectSize is the size of an entry without parts.
	ObjectSize = 50_000_000
	// Multiplier scatters consecutive integers, and makes them incompressible.
	Multiplier = 0x9e3779b97f4a7c15
	labCount   = 9000
)

// GetKey returns the 55-byte key of an entry. Consecutive entries are far apart in key order.
func GetKey(entry int) string {
	return fmt.Sprintf("lab-%04d/sample-%016x/aligned.sorted.markdup", entry%labCount, uint64(entry)*Multiplier)
}
