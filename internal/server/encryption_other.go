//go:build !linux

package server

func detectEncryption(string) *bool { return nil }
