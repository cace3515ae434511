package transport

// The limits of request memory, in sixteenths of MaxRequestMemory. A request is refused if the sum of all would exceed the limit of
// its class. So whatever labs hold, repair can use one sixteenth, and Raft and heartbeats two.
const (
	// bulkMemoryLimit applies to Bulk and Background requests.
	bulkMemoryLimit = 12
	// labMemoryLimit applies to the Interactive requests of labs. Those of servers may use all.
	labMemoryLimit = 13
	// repairMemoryLimit replaces bulkMemoryLimit for servers, while their Bulk and Background requests hold at most repairReserve.
	repairMemoryLimit = 14
	repairReserve     = 2
	memoryUnitCount   = 16
	// A connection may use the limit of its class over connectionMemoryDivisor.
	connectionMemoryDivisor = 4
)

// memoryClass selects the limit of a request.
type memoryClass int

const (
	labBulkMemory memoryClass = iota
	labInteractiveMemory
	serverBulkMemory
	serverInteractiveMemory
)

func (c *serverConnection) getMemoryClass(priority Priority) memoryClass {
	switch isServer := c.peer.Load().IsServer(); {
	case isServer && priority == Interactive:
		return serverInteractiveMemory
	case isServer:
		return serverBulkMemory
	case priority == Interactive:
		return labInteractiveMemory
	default:
		return labBulkMemory
	}
}

// chargeMemory adds size bytes, which is negative for a release. It returns the new sum, and the limit that class has at that sum.
func (s *Server) chargeMemory(size int64, class memoryClass) (totalSize, limit int64) {
	unitSize := s.options.MaxRequestMemory / memoryUnitCount
	limit = bulkMemoryLimit * unitSize
	switch class {
	case labBulkMemory:
	case labInteractiveMemory:
		limit = labMemoryLimit * unitSize
	case serverBulkMemory:
		if s.serverBulkMemory.Add(size) <= repairReserve*unitSize {
			limit = repairMemoryLimit * unitSize
		}
	case serverInteractiveMemory:
		limit = s.options.MaxRequestMemory
	}
	return s.requestMemory.Add(size), limit
}

// IsConnectionAlmostFull reports whether the requests of this Interactive one's connection hold over three quarters of what a lab's
// connection may. A handler that then waited for long could make the server refuse all further requests of the connection.
func (r *Request) IsConnectionAlmostFull() bool {
	connectionLimit := r.connection.server.options.MaxRequestMemory / memoryUnitCount * labMemoryLimit / connectionMemoryDivisor
	return r.connection.requestMemory.Load() > connectionLimit*3/4
}

// reserveMemory charges size bytes to the connection and the server.
func (c *serverConnection) reserveMemory(size int64, priority Priority) error {
	connectionSize := c.requestMemory.Add(size)
	totalSize, limit := c.server.chargeMemory(size, c.getMemoryClass(priority))
	if connectionSize > limit/connectionMemoryDivisor || totalSize > limit {
		c.releaseMemory(size, priority)
		c.server.refusalCount.Add(1)
		return errOverloaded
	}
	return nil
}

func (c *serverConnection) releaseMemory(size int64, priority Priority) {
	c.requestMemory.Add(-size)
	c.server.chargeMemory(-size, c.getMemoryClass(priority))
}

// ReserveMemory charges size bytes to MaxRequestMemory, for buffers that a handler keeps between requests. It reports false, and
// charges nothing, where a server's Background request of that size would be refused.
func (s *Server) ReserveMemory(size int) bool {
	if totalSize, limit := s.chargeMemory(int64(size), serverBulkMemory); totalSize > limit {
		s.ReleaseMemory(size)
		return false
	}
	return true
}

// ReleaseMemory returns size bytes of ReserveMemory.
func (s *Server) ReleaseMemory(size int) { s.chargeMemory(-int64(size), serverBulkMemory) }

// GetRequestCapacity returns the number of small requests that MaxRequestMemory holds.
func (s *Server) GetRequestCapacity() int { return int(s.options.MaxRequestMemory / requestOverhead) }
