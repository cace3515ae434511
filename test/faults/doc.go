// Package faults is the fault campaign: concurrent clients use a cluster of real server processes while it fails, and
// their history is checked for linearizability and wrong bytes. docs/testing.md lists the faults and the commands.
package faults
