// Package histories records concurrent clients of the features beyond put and get under faults, and checks the record against a
// sequential model. See README.md.
package histories
