// Package spares tests that a spare takes over from a dead server without an operator, in virtual time.
package spares
