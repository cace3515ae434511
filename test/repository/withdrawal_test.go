package repository

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// A feature that tests the flag by itself has its own copy of the rule for withdrawn versions.
func TestOnlyItsOwnersTestTheWithdrawnFlag(t *testing.T) {
	// These files define, set, restore or print the flag.
	owners := []string{
		"lock.go", "internal/catalog/lock.go", "internal/catalog/objectlock/", "internal/catalog/state/objectrules/lock",
		"internal/cli/object/lock.go", "internal/cli/object/stat.go",
	}
	for _, name := range listProductFiles(t) {
		if !slices.ContainsFunc(owners, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			assert.False(t, strings.Contains(readFile(t, name), ".IsWithdrawn"), "%s must call Lock.Permits or Lock.IsUsable", name)
		}
	}
}
