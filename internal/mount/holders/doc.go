// Package holders decides from /proc whether a close is the last one of an open file, and whether the job that wrote the file was killed.
// FUSE tells neither. See journal/decisions/mount.md.
package holders
