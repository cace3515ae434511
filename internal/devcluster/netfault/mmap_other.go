//go:build !unix

package netfault

import "errors"

func mapFile(string, bool) ([]byte, error) { return nil, errors.ErrUnsupported }

func unmapFile([]byte) error { return errors.ErrUnsupported }
