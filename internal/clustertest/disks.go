package clustertest

import (
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/topology"
)

// GetDisk returns a server's disk.
func (c *Cluster) GetDisk(id topology.ServerID) *memdisk.Disk { return c.nodes[id].disk }

// SetDiskFault replaces the fault of the targets' disks. The zero Fault ends it.
func (c *Cluster) SetDiskFault(fault memdisk.Fault, targets ...string) {
	for _, node := range c.listNodes(targets) {
		node.disk.SetFault(fault)
	}
}

// SetFreeBytes fills the targets' disks until freeBytes are left. memdisk.DefaultCapacity frees the space again.
func (c *Cluster) SetFreeBytes(freeBytes int64, targets ...string) {
	for _, node := range c.listNodes(targets) {
		node.disk.SetFreeBytes(freeBytes)
	}
}

// Wipe kills the targets and gives them new, empty disks.
func (c *Cluster) Wipe(targets ...string) {
	c.Kill(targets...)
	for _, node := range c.listNodes(targets) {
		node.disk.Wipe()
		node.credentials = nil
	}
}

// CopyDisks returns the contents of the targets' disks. The servers may be running.
func (c *Cluster) CopyDisks(targets ...string) map[topology.ServerID]memdisk.Image {
	images := map[topology.ServerID]memdisk.Image{}
	for _, node := range c.listNodes(targets) {
		images[node.id] = node.disk.Copy()
	}
	return images
}

// RollBackDisks kills the servers in images and replaces the contents of their disks.
func (c *Cluster) RollBackDisks(images map[topology.ServerID]memdisk.Image) {
	for id, image := range images {
		c.Kill(id.String())
		c.nodes[id].disk.Restore(image)
	}
}
