//go:build !linux

package main

import (
	"context"
	"errors"
	"os"
)

var errNoNamespaces = errors.New("-link-rate needs Linux")

func runInOwnNetwork(context.Context) error       { return errNoNamespaces }
func createNamespace() (*os.File, error)          { return nil, errNoNamespaces }
func enterNamespace(*os.File, func() error) error { return errNoNamespaces }
