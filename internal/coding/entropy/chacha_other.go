//go:build !amd64 || purego

package entropy

func listStreams() []streamFunc { return []streamFunc{fillSealedStream} }
