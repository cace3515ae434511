//go:build !unix

package cli

import "os"

func copyOwner(*os.File, os.FileInfo) error { return nil }
