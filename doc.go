// Package coset is the client library of a Coset cluster.
//
// The client encrypts and encodes on the caller's machine and sends each server
// one share, so plaintext and metadata never reach a server. A write returns
// only once it would survive the loss of one group plus two servers. A read
// returns authenticated bytes of one version, or an error.
//
// Open a [Client] once and share it: it is safe for concurrent use, keeps its
// connections open, and bounds the memory of all its transfers together.
// Classify errors with [errors.Is] and the Err variables of this package.
package coset
