package memnet

import "time"

// StolenTimePeriod is the interval at which a host with stolen time pauses.
const StolenTimePeriod = 100 * time.Millisecond

// Host is a machine with one link to its zone.
type Host struct {
	Name string
	Zone int

	network          *Network
	index            int
	uplink, downlink linkQueue
	isPoweredOff     bool
	stolenTime       time.Duration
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

// SetStolenTime makes the host send and receive nothing for stolenTime in every StolenTimePeriod, like a virtual machine
// whose hypervisor runs another one. Its timers still fire.
func (h *Host) SetStolenTime(stolenTime time.Duration) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.stolenTime = stolenTime
}

// GetStolenTime returns the argument of the last SetStolenTime, or 0.
func (h *Host) GetStolenTime() time.Duration {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.stolenTime
}

// getRemainingPauseLocked returns for how long the host is still paused at instant. Hosts pause at different times.
func (h *Host) getRemainingPauseLocked(instant time.Time) time.Duration {
	const phaseStep = 37 * time.Millisecond
	phase := (time.Duration(instant.UnixNano()) + time.Duration(h.index)*phaseStep) % StolenTimePeriod
	return max(0, h.stolenTime-phase)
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
