// Package simulation searches for broken promises. Each seed generates a cluster and a sequence of faults, runs the
// production code on them in virtual time, and checks safety, liveness and honesty. See docs/testing.md.
package simulation
