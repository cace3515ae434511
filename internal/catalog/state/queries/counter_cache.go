package queries

import "github.com/tinmoor/coset/internal/catalog/state/schema"

// maxCachedCounterCount is the number of cached records at which the cache is emptied.
const maxCachedCounterCount = 4096

// isCounterKey reports whether key is in a table of counts that commands update for every object or segment.
// Commands never scan or range-delete these tables.
func isCounterKey(key []byte) bool {
	table := key[0]
	return table == schema.TableBucket || table == schema.TableUsage || table == schema.TablePlacementTotals || table == schema.TableDeadLogBounds
}

// CounterCache holds the applied values of the counter keys, so that a command does not read them from the
// database, and writes each of them once. A nil cache holds nothing.
type CounterCache struct {
	records map[string]*counterRecord
	// changed lists the records that the current command has yet to write.
	changed []*counterRecord
}

type counterRecord struct {
	key       []byte
	value     []byte // nil if the key is deleted
	isChanged bool
}

func (c *CounterCache) findRecord(key []byte) *counterRecord {
	if c == nil || !isCounterKey(key) {
		return nil
	}
	return c.records[string(key)]
}

// SetValue reports whether the cache takes the write. value is nil for a deletion.
func (c *CounterCache) SetValue(key, value []byte) bool {
	if c == nil || !isCounterKey(key) {
		return false
	}
	record := c.records[string(key)]
	if record == nil {
		if c.records == nil {
			c.records = map[string]*counterRecord{}
		}
		record = &counterRecord{key: key}
		c.records[string(key)] = record
	}
	if record.value = value; !record.isChanged {
		record.isChanged, c.changed = true, append(c.changed, record)
	}
	return true
}

// Flush passes the changed records to write.
func (c *CounterCache) Flush(write func(key, value []byte)) {
	for _, record := range c.changed {
		record.isChanged = false
		write(record.key, record.value)
	}
	if c.changed = c.changed[:0]; len(c.records) >= maxCachedCounterCount {
		clear(c.records)
	}
}
