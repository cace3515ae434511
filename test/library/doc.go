// Package library tests the public package against clusters in virtual time.
package library
