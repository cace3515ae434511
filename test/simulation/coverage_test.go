package simulation

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
)

const coveragePrefix = "COVERAGE "

var coveragePattern = regexp.MustCompile(coveragePrefix + `([^"]*)`)

// coverageCounts counts the seeds that have reached each boundary, which shows whether the generator still aims well.
type coverageCounts struct {
	mutex      sync.Mutex
	seedCounts map[string]int
}

// addLog adds the log of one seed.
func (c *coverageCounts) addLog(log []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.seedCounts == nil {
		c.seedCounts = map[string]int{}
	}
	isCounted := map[string]bool{}
	for _, match := range coveragePattern.FindAllSubmatch(log, -1) {
		if boundary := string(match[1]); !isCounted[boundary] {
			isCounted[boundary] = true
			c.seedCounts[boundary]++
		}
	}
}

func (c *coverageCounts) printCounts() {
	for _, boundary := range slices.Sorted(maps.Keys(c.seedCounts)) {
		fmt.Printf("coverage %5d seeds: %s\n", c.seedCounts[boundary], boundary)
	}
}
