// Package operations tests an operator's procedures, through the command line, on real server processes.
package operations
