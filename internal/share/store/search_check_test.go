package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// errBrokenPromise marks the findings of the search.
var errBrokenPromise = errors.New("the store broke a promise")

// restartCheck starts a store on the damaged files and checks it against what was acknowledged.
type restartCheck struct {
	expected expectations
	// undamaged is the state of the files at the crash.
	undamaged, damaged snapshot
	isDiskFull         bool

	files vfs.FS
	store *Store
}

// isRangeIntact reports whether the damage has spared a range of a file.
func (c *restartCheck) isRangeIntact(name string, start, end int) bool {
	file := c.damaged[name]
	return len(file.contents) >= end && bytes.Equal(file.contents[start:end], c.undamaged[name].contents[start:end]) &&
		(int64(end) <= file.unreadable.Start || int64(start) >= file.unreadable.End)
}

// hasIntactRecord reports whether a record of share is intact, up to the end of inlineData.
func (c *restartCheck) hasIntactRecord(share *expectedShare, inlineData []byte) bool {
	for name, file := range c.undamaged {
		for position := 0; getFileKind(name) == "log"; position++ {
			distance := bytes.Index(file.contents[position:], share.descriptor.Nonce[:])
			if distance < 0 {
				break
			}
			position += distance
			start := bytes.LastIndex(file.contents[:position], binary.LittleEndian.AppendUint32(nil, recordMagic))
			if start < 0 {
				continue
			}
			descriptorLength, markCount := binary.LittleEndian.Uint32(file.contents[start+24:]), binary.LittleEndian.Uint32(file.contents[start+28:])
			dataOffset := start + recordHeaderSize + alignRecordLength(int(descriptorLength)) + int(markCount)*markSize
			if dataOffset > position && bytes.HasPrefix(file.contents[dataOffset:], inlineData) && c.isRangeIntact(name, start, dataOffset+len(inlineData)) {
				return true
			}
		}
	}
	return false
}

// hasIntactFile reports whether a file of kind holds data undamaged, and whether its label is undamaged too.
func (c *restartCheck) hasIntactFile(kind string, share *expectedShare, data []byte) (hasData, hasLabel bool) {
	start := int(getFileShareOffset(share.descriptor.IsExtent))
	for name, file := range c.undamaged {
		if getFileKind(name) != kind || len(file.contents) < start || !bytes.HasPrefix(file.contents[start:], data) || !c.isRangeIntact(name, start, start+len(data)) {
			continue
		}
		if hasData = true; share.descriptor.IsExtent {
			hasLabel = hasLabel || c.isRangeIntact(name, 0, bytes.Index(file.contents, share.descriptor.Nonce[:])+32)
		} else {
			hasLabel = hasLabel || len(file.contents) > len(data) && c.isRangeIntact(name, 0, len(file.contents))
		}
	}
	return hasData, hasLabel
}

// isIntact reports whether the own bytes of each contents that share may have are undamaged. It does not use the store's parser.
func (c *restartCheck) isIntact(share *expectedShare) bool {
	unharmed := restartCheck{undamaged: c.undamaged, damaged: c.undamaged}
	current := share.variants[len(share.variants)-share.currentCount:]
	if share.descriptor.IsExtent {
		current = [][]byte{share.data}
	}
	return !slices.ContainsFunc(current, func(data []byte) bool {
		return c.countIntactForms(share, data) < unharmed.countIntactForms(share, data)
	})
}

func (c *restartCheck) countIntactForms(share *expectedShare, data []byte) (count int) {
	hasData, hasLabel := c.hasIntactFile("share", share, data)
	if hasLabel || hasData && c.hasIntactRecord(share, nil) || c.hasIntactRecord(share, data) {
		count++
	}
	if _, hasLabel := c.hasIntactFile("quarantine", share, data); hasLabel {
		count++
	}
	return count
}

// startStore restarts once more if the store asks for it, as a server does.
func (c *restartCheck) startStore() (err error) {
	for range 2 {
		if c.store != nil {
			_ = c.store.Close()
		}
		if c.store, err = openSearchStore(c.files); err != nil {
			return fmt.Errorf("the store does not open: %w", err)
		}
		for id := range c.expected {
			c.store.Stat(id)
		}
		if c.store.ListIDs(); c.store.CheckDirectory() == nil {
			return nil
		}
	}
	return fmt.Errorf("the store asks for restart after restart: %w", c.store.CheckDirectory())
}

func (c *restartCheck) readShare(id segment.ID) ([]byte, error) {
	info, _ := c.store.Stat(id)
	data := make([]byte, info.Length)
	return data, c.store.ReadAt(id, data, 0)
}

// checkShares tolerates a claim of a share whose own bytes are damaged, but only until the first read.
func (c *restartCheck) checkShares() error {
	for id, share := range c.expected {
		_, isClaimed := c.store.Stat(id)
		data, err := c.readShare(id)
		_, isStillClaimed := c.store.Stat(id)
		isIntact, variants := c.isIntact(&share), share.variants
		if isIntact && share.state == stateStored {
			variants = variants[len(variants)-share.currentCount:]
		}
		if share.descriptor.IsExtent && len(data) <= len(variants[0]) {
			if variants = [][]byte{variants[0][:len(data)]}; err == nil && isIntact && share.state == stateStored && len(data) < len(share.data) {
				return fmt.Errorf("the intact share %.8s has %d of its %d acknowledged bytes", id, len(data), len(share.data))
			}
		}
		switch {
		case err == nil && !slices.ContainsFunc(variants, func(variant []byte) bool { return bytes.Equal(variant, data) }):
			return fmt.Errorf("share %.8s has wrong contents", id)
		case err != nil && (isStillClaimed || isClaimed && isIntact):
			return fmt.Errorf("share %.8s is claimed but unreadable: %w", id, err)
		case err != nil && isIntact && (share.state == stateStored || share.state == stateKept && !c.store.IsQuarantined(id)):
			return fmt.Errorf("the intact share %.8s of %d bytes is lost: %w", id, len(share.data), err)
		}
	}
	if listedCount, count := len(c.store.ListIDs()), c.store.GetUsage().ShareCount; int64(listedCount) != count {
		return fmt.Errorf("the store lists %d shares and counts %d", listedCount, count)
	}
	return nil
}

// catchUp erases what a server would: the deletions that it has not acknowledged, and the dead shares that it lists.
func (c *restartCheck) catchUp() error {
	var dead []segment.ID
	for id, share := range c.expected {
		if _, isStored := c.store.Stat(id); share.state == stateDying || share.state == stateErased && (isStored || c.store.IsQuarantined(id)) {
			dead = append(dead, id)
		}
	}
	return c.store.Erase(Erasure{Dead: dead})
}

// checkErasures requires the store to confirm every erasure, and no file to hold a block of an erased share.
func (c *restartCheck) checkErasures(test testing.TB, device *memdisk.Disk) error {
	files := takeSnapshot(test, device.CopyCrashedFiles(0, 0), testDirectory)
	for id, share := range c.expected {
		if share.state != stateDying && share.state != stateErased {
			continue
		}
		if err := c.store.CheckErased([]segment.ID{id}); err != nil {
			return fmt.Errorf("the erasure of share %.8s is not confirmed: %w", id, err)
		}
		for name, file := range files {
			for _, data := range share.variants {
				for block := range slices.Chunk(data, segment.BlockSize) {
					if bytes.Contains(file.contents, block[:16]) {
						return fmt.Errorf("the erasure of share %.8s is confirmed, but %s holds its bytes", id, name)
					}
				}
			}
		}
	}
	return nil
}

// finishUpkeep runs the background work that follows a start.
func (c *restartCheck) finishUpkeep() error {
	_, _ = c.store.Compact(), c.store.Compact() // The first may meet the damage.
	return errors.Join(c.catchUp(), c.store.Compact(), c.store.Checkpoint())
}

func (c *restartCheck) run(test testing.TB) error {
	device, files := c.damaged.createDisk(test)
	if c.files = files; c.isDiskFull {
		device.SetFreeBytes(0)
	}
	defer func() {
		if c.store != nil {
			_ = c.store.Close()
		}
	}()
	for number, step := range []func() error{
		c.startStore, c.checkShares, c.catchUp,
		func() error { device.SetFreeBytes(memdisk.DefaultCapacity); c.store.monitor.MeasureSpace(); return nil },
		c.finishUpkeep, c.checkShares, func() error { return c.checkErasures(test, device) },
		func() error { _ = sealLogs(c.store); return c.startStore() }, c.checkShares,
	} {
		if err := step(); err != nil {
			return fmt.Errorf("%w at step %d of the check: %w", errBrokenPromise, number, err)
		}
	}
	return nil
}
