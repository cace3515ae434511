// Package simulation searches for broken promises. Each seed generates a cluster and a sequence of faults, runs the
// production code on them in virtual time, and checks safety, liveness and status accuracy. See docs/testing.md.
package simulation
