// Package integrity checks that servers and past readers cannot forge what a read returns; see docs/integrity.md.
package integrity
