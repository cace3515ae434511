//go:build !linux

package disk

var platformMediaErrors []error
