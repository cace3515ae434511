//go:build !linux

package repair

// NewUtilizationReader returns nil, so that only the latency of client reads limits repair.
func NewUtilizationReader() func() float64 { return nil }
