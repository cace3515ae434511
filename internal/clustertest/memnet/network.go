// Package memnet is an in-memory TCP network for testing/synctest, with seeded delays, shared bandwidth limits,
// partitions and silently dropped connections. It starts no goroutine, and every wait in it is durably blocking.
//
// A Network has Hosts, each in a zone. An Endpoint is one process on a Host, and owns listeners and connections.
package memnet

import (
	"cmp"
	"math"
	"sync"
	"time"
)

// The defaults of Options.
const (
	DefaultLocalDelay = 100 * time.Microsecond
	DefaultZoneDelay  = 500 * time.Microsecond
)

// AllZones is the other end of a zone's uplink, which its traffic with all other zones shares.
const AllZones = math.MaxInt

// Options describe a Network. All delays are one-way.
type Options struct {
	// Seed determines the jitter of each connection.
	Seed uint64
	// LocalDelay is the delay within a zone.
	LocalDelay time.Duration
	// ZoneDelay is the delay between two zones. The Delay of their Link is added to it.
	ZoneDelay time.Duration
	// Jitter is the largest random delay that is added to a write. Bytes of one connection stay in order.
	Jitter time.Duration
}

// Network connects Hosts. It must be created and used within one synctest bubble. It is safe for concurrent use.
type Network struct {
	options Options

	// mutex guards the state of all hosts, endpoints, links and pipes.
	mutex     sync.Mutex
	hosts     map[string]*Host
	zoneLinks map[[2]int]*linkQueue
	isCut     func(sender, receiver *Host) bool
	// stalledPipes holds the pipes whose data waits for the end of a partition or a power loss.
	stalledPipes []*pipe
}

// New returns a Network without hosts or bandwidth limits.
func New(options Options) *Network {
	options.LocalDelay = cmp.Or(options.LocalDelay, DefaultLocalDelay)
	options.ZoneDelay = cmp.Or(options.ZoneDelay, DefaultZoneDelay)
	return &Network{options: options, hosts: map[string]*Host{}, zoneLinks: map[[2]int]*linkQueue{}}
}

// AddHost adds a host. name is the host part of its addresses, and must be unique.
func (n *Network) AddHost(name string, zone int) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.hosts[name] != nil {
		panic("memnet: the host name " + name + " is in use")
	}
	host := &Host{Name: name, Zone: zone, network: n, index: len(n.hosts), listeners: map[string]*listener{},
		connections: map[*conn]struct{}{}}
	n.hosts[name] = host
	return host
}

// SetZoneLink sets the link that all traffic between zoneA and zoneB shares. Each direction has the full bandwidth.
func (n *Network) SetZoneLink(zoneA, zoneB int, link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.getZoneLinkLocked(zoneA, zoneB).Link = link
	n.getZoneLinkLocked(zoneB, zoneA).Link = link
}

// CountZoneBytes returns the number of bytes that senderZone has sent to receiverZone.
func (n *Network) CountZoneBytes(senderZone, receiverZone int) int64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.getZoneLinkLocked(senderZone, receiverZone).byteCount
}

func (n *Network) getZoneLinkLocked(senderZone, receiverZone int) *linkQueue {
	key := [2]int{senderZone, receiverZone}
	if n.zoneLinks[key] == nil {
		n.zoneLinks[key] = new(linkQueue)
	}
	return n.zoneLinks[key]
}

// SetPartition replaces the partition; nil ends it. As in TCP, bytes for which isCut returns true cause no error and
// arrive after the partition. isCut must be a pure function, and must not call the Network.
func (n *Network) SetPartition(isCut func(sender, receiver *Host) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isCut = isCut
	n.resumePipesLocked()
}

func (n *Network) canReachLocked(sender, receiver *Host) bool {
	return !sender.isPoweredOff && !receiver.isPoweredOff && (n.isCut == nil || sender == receiver || !n.isCut(sender, receiver))
}

func (n *Network) resumePipesLocked() {
	stalledPipes := n.stalledPipes
	n.stalledPipes = nil
	for _, stalled := range stalledPipes {
		if stalled.isStalled = !n.canReachLocked(stalled.sender, stalled.receiver); stalled.isStalled {
			n.stalledPipes = append(n.stalledPipes, stalled)
		} else {
			stalled.scheduleRetransmissionLocked()
		}
	}
}

// getRouteLocked returns the path from sender to receiver.
func (n *Network) getRouteLocked(sender, receiver *Host) route {
	links := []*linkQueue{&sender.uplink, n.getZoneLinkLocked(sender.Zone, receiver.Zone), &receiver.downlink}
	if sender.Zone == receiver.Zone {
		return route{baseDelay: n.options.LocalDelay, links: links}
	}
	return route{baseDelay: n.options.ZoneDelay, links: append(links, n.getZoneLinkLocked(sender.Zone, AllZones), n.getZoneLinkLocked(AllZones, receiver.Zone))}
}
