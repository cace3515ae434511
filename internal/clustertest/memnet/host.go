package memnet

// Host is a machine with one link to its zone.
type Host struct {
	Name string
	Zone int

	network          *Network
	index            int
	uplink, downlink linkQueue
	isPoweredOff     bool
	// listeners is keyed by address.
	listeners   map[string]*listener
	connections map[*conn]struct{}
	dialCount   int
}

// SetLink sets the link that all of the host's connections share, such as a lab's uplink.
func (h *Host) SetLink(link Link) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.uplink.Link, h.downlink.Link = link, link
}

// CountBytes returns the numbers of bytes that the host has sent and received.
func (h *Host) CountBytes() (sentCount, receivedCount int64) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.uplink.byteCount, h.downlink.byteCount
}

// SetPoweredOff switches the host off or on. While it is off, dials time out and its peers learn of no closed connection.
func (h *Host) SetPoweredOff(isPoweredOff bool) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.isPoweredOff = isPoweredOff
	h.network.resumePipesLocked()
}

// DropConnections silently discards all further traffic of the host's present connections, as a NAT does that has
// evicted its entries. New connections work.
func (h *Host) DropConnections() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	for connection := range h.connections {
		connection.input.isDropped, connection.output.isDropped = true, true
	}
}
