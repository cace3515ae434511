// Package catalog defines the catalog's messages. Package catalogclient sends them.
//
// The catalog maps a bucket and key to the current version, and holds the cluster map and a
// per-placement index of segments. Package state implements the replicated state machine, and
// package service the RPC handlers and the leader's controller.
package catalog
