package harddisk

import (
	"container/list"
	"time"
)

const pageSize = 4096

// pageID names a page of a file or, if file is nil, the directory entry and inode of the path whose hash is index.
type pageID struct {
	file  *inode
	index int64
}

// page is a clean page.
type page struct {
	id pageID
	// readyAt is the end of the read that fills the page.
	readyAt                time.Time
	usedAt                 time.Time
	isReferenced, isActive bool
}

// cache has the two lists of Linux: a page becomes active at its second use, so that a scan evicts no page in frequent use.
type cache struct {
	capacity         int
	lifetime         time.Duration
	elements         map[pageID]*list.Element
	active, inactive list.List
}

func newCache(parameters Parameters) *cache {
	return &cache{capacity: int(parameters.CacheBytes / pageSize), lifetime: parameters.PageLifetime, elements: map[pageID]*list.Element{}}
}

func (c *cache) findPage(id pageID) *page {
	element := c.elements[id]
	if element == nil {
		return nil
	}
	found := element.Value.(*page)
	if id.file != nil && time.Since(found.usedAt) > c.lifetime {
		c.removePage(id)
		return nil
	}
	return found
}

func (c *cache) addPage(id pageID, readyAt time.Time) {
	c.removePage(id)
	c.elements[id] = c.inactive.PushFront(&page{id: id, readyAt: readyAt, usedAt: selectLater(readyAt, time.Now())})
	if len(c.elements) > c.capacity {
		c.removePage(c.inactive.Back().Value.(*page).id)
	}
}

func (c *cache) removePage(id pageID) {
	if element := c.elements[id]; element != nil {
		// A list ignores an element of another list.
		c.active.Remove(element)
		c.inactive.Remove(element)
		delete(c.elements, id)
	}
}

// recordUse does nothing if the page is absent.
func (c *cache) recordUse(id pageID) {
	used := c.findPage(id)
	if used == nil {
		return
	}
	switch used.usedAt = selectLater(used.usedAt, time.Now()); {
	case used.isActive:
		c.active.MoveToFront(c.elements[id])
	case !used.isReferenced:
		used.isReferenced = true
	default:
		c.inactive.Remove(c.elements[id])
		used.isActive, c.elements[id] = true, c.active.PushFront(used)
		if c.active.Len() > c.capacity/2 {
			oldest := c.active.Remove(c.active.Back()).(*page)
			oldest.isActive, oldest.isReferenced, c.elements[oldest.id] = false, false, c.inactive.PushFront(oldest)
		}
	}
}
