package transport

// ReserveMemory charges size bytes to MaxRequestMemory, for buffers that a handler keeps between requests. It reports false, and
// charges nothing, where a Background request of that size would be refused.
func (s *Server) ReserveMemory(size int) bool {
	if s.requestMemory.Add(int64(size)) > s.options.MaxRequestMemory/8*6 {
		s.ReleaseMemory(size)
		return false
	}
	return true
}

// ReleaseMemory returns size bytes of ReserveMemory.
func (s *Server) ReleaseMemory(size int) { s.requestMemory.Add(-int64(size)) }
