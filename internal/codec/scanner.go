package codec

import "math"

// The major types of CBOR that this package reads or writes without reflection.
const (
	majorTypeUnsigned = 0
	majorTypeNegative = 1
	majorTypeBytes    = 2
	majorTypeText     = 3
	majorTypeArray    = 4
)

// The first byte of an item holds the major type, and either the argument or the number of bytes that follow with it.
const (
	typeShift        = 5
	informationMask  = 0x1f
	oneByteFollows   = 24
	twoBytesFollow   = 25
	fourBytesFollow  = 26
	eightBytesFollow = 27
)

// Scanner reads items without reflection, for a message whose decoding is a large part of its cost.
// After an item of another type than the requested one, it returns zeros and IsComplete is false.
type Scanner struct {
	remaining []byte
	hasFailed bool
}

// NewScanner returns a Scanner at the start of data.
func NewScanner(data []byte) Scanner { return Scanner{remaining: data} }

// IsComplete reports whether all items had the requested types, and no byte remains.
func (s *Scanner) IsComplete() bool { return !s.hasFailed && len(s.remaining) == 0 }

// takeBytes returns nil if fewer than byteCount bytes remain.
func (s *Scanner) takeBytes(byteCount int) (taken []byte) {
	if s.hasFailed = s.hasFailed || byteCount > len(s.remaining); !s.hasFailed {
		taken, s.remaining = s.remaining[:byteCount], s.remaining[byteCount:]
	}
	return taken
}

// scanHead returns the argument of an item of majorType, which must be at most maxArgument; see RFC 8949, section 3.
func (s *Scanner) scanHead(majorType byte, maxArgument uint64) uint64 {
	head := s.takeBytes(1)
	if s.hasFailed = s.hasFailed || head[0]>>typeShift != majorType || head[0]&informationMask > eightBytesFollow; s.hasFailed {
		return 0
	}
	argument := uint64(head[0] & informationMask)
	if argument >= oneByteFollows {
		following := s.takeBytes(1 << (argument - oneByteFollows))
		argument = 0
		for _, digit := range following {
			argument = argument<<8 | uint64(digit)
		}
	}
	if s.hasFailed = s.hasFailed || argument > maxArgument; s.hasFailed {
		return 0
	}
	return argument
}

// ScanArrayLength reads the start of an array of at most maxLength elements.
func (s *Scanner) ScanArrayLength(maxLength int) int {
	return int(s.scanHead(majorTypeArray, uint64(maxLength)))
}

// ExpectArray reads the start of an array of exactly length elements.
func (s *Scanner) ExpectArray(length int) {
	s.hasFailed = s.ScanArrayLength(length) != length || s.hasFailed
}

// ScanNonNegative reads an integer from 0 to math.MaxInt64.
func (s *Scanner) ScanNonNegative() int64 { return int64(s.scanHead(majorTypeUnsigned, math.MaxInt64)) }

// ScanBytes reads a byte string of exactly the length of destination.
func (s *Scanner) ScanBytes(destination []byte) {
	length := uint64(len(destination))
	s.hasFailed = s.scanHead(majorTypeBytes, length) != length || s.hasFailed
	copy(destination, s.takeBytes(len(destination)))
}

// ScanUnsigned reads an integer from 0 to maxValue.
func (s *Scanner) ScanUnsigned(maxValue uint64) uint64 {
	return s.scanHead(majorTypeUnsigned, maxValue)
}

// ScanText reads a text string.
func (s *Scanner) ScanText() string {
	return string(s.takeBytes(int(s.scanHead(majorTypeText, math.MaxInt32))))
}
