// Package catalog defines the catalog's messages and its client.
//
// The catalog maps a bucket and key to the current version, and holds the cluster map and a
// per-placement index of segments. Package state implements the replicated state machine, and
// package service the RPC handlers and the leader's controller.
//
// Every mutation carries a request ID, and the catalog stores its result until the request's upload
// epoch closes. Client methods therefore retry until their context ends. A mutation that fails with
// errcode.ErrOutcomeUnknown may or may not take effect; any other error means that it never will.
package catalog
