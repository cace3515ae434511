package state

// maxTallyCount is the number of cached records at which the cache is emptied.
const maxTallyCount = 4096

// isTallyKey reports whether key is in a table of counts that commands update for every object or segment.
// Commands never scan or range-delete these tables.
func isTallyKey(key []byte) bool {
	table := key[0]
	return table == tableBucket || table == tableUsage || table == tablePlacementTotals || table == tableDeadLogBounds
}

// tallyCache holds the applied values of the tally keys, so that a command does not read them from the
// database, and writes each of them once. A nil cache holds nothing.
type tallyCache struct {
	records map[string]*tallyRecord
	// changed lists the records that the current command has yet to write.
	changed []*tallyRecord
}

type tallyRecord struct {
	key       []byte
	value     []byte // nil if the key is deleted
	isChanged bool
}

func (c *tallyCache) findRecord(key []byte) *tallyRecord {
	if c == nil || !isTallyKey(key) {
		return nil
	}
	return c.records[string(key)]
}

// setValue reports whether the cache takes the write. value is nil for a deletion.
func (c *tallyCache) setValue(key, value []byte) bool {
	if c == nil || !isTallyKey(key) {
		return false
	}
	record := c.records[string(key)]
	if record == nil {
		if c.records == nil {
			c.records = map[string]*tallyRecord{}
		}
		record = &tallyRecord{key: key}
		c.records[string(key)] = record
	}
	if record.value = value; !record.isChanged {
		record.isChanged, c.changed = true, append(c.changed, record)
	}
	return true
}

// flush passes the changed records to write.
func (c *tallyCache) flush(write func(key, value []byte)) {
	for _, record := range c.changed {
		record.isChanged = false
		write(record.key, record.value)
	}
	if c.changed = c.changed[:0]; len(c.records) >= maxTallyCount {
		clear(c.records)
	}
}
