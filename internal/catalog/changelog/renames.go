package changelog

import "time"

// RenameDetector finds the deletes in a log that may belong to a rename. It must get every write and delete, in order.
// The zero value is ready for use.
//
// The log shows a move as a delete and a write with the same time. An S3 client instead writes a copy, and deletes its source later.
type RenameDetector struct {
	// liveKeys holds the keys that have been written, until their delete.
	liveKeys map[string]*keyLifetime
	// writes holds the keys of the writes of each size, oldest first.
	writes map[int64][]*keyLifetime
	// lastDelete is nil unless the last change is a delete.
	lastDelete *deletion
}

// keyLifetime identifies a key from its first write to its delete.
type keyLifetime struct{ isDeleted bool }

type deletion struct {
	size int64
	time time.Time
}

// RecordWrite reports whether the write and the delete before it are one move.
func (d *RenameDetector) RecordWrite(key string, size int64, changeTime time.Time) (isMove bool) {
	if d.liveKeys == nil {
		d.liveKeys = map[string]*keyLifetime{}
		d.writes = map[int64][]*keyLifetime{}
	}
	if d.liveKeys[key] == nil {
		d.liveKeys[key] = new(keyLifetime)
	}
	if d.findLastWrite(size) != d.liveKeys[key] {
		d.writes[size] = append(d.writes[size], d.liveKeys[key])
	}
	isMove = d.lastDelete != nil && d.lastDelete.size == size && d.lastDelete.time.Equal(changeTime)
	d.lastDelete = nil
	return isMove
}

// RecordDelete reports whether the deleted version may have a copy: another key has got a later version of its size, and still exists.
func (d *RenameDetector) RecordDelete(key string, size int64, changeTime time.Time) (mayHaveCopy bool) {
	d.lastDelete = &deletion{size: size, time: changeTime}
	lastWrite := d.findLastWrite(size)
	deleted := d.liveKeys[key]
	if deleted != nil {
		deleted.isDeleted = true
		delete(d.liveKeys, key)
	}
	return lastWrite != nil && lastWrite != deleted
}

// findLastWrite returns the existing key that has last got a version of size, or nil. It drops the later writes of deleted keys.
func (d *RenameDetector) findLastWrite(size int64) *keyLifetime {
	for writes := d.writes[size]; len(writes) > 0; writes = writes[:len(writes)-1] {
		if last := writes[len(writes)-1]; !last.isDeleted {
			d.writes[size] = writes
			return last
		}
	}
	delete(d.writes, size)
	return nil
}
