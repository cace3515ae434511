package storage

import (
	"errors"
)

var errDatabaseAborted = errors.New("the catalog database aborted the operation after a disk error")

// StartGuarded runs operation in a goroutine of its own, which Pebble may end through Fatalf or with a panic that
// carries a disk error. The channel receives exactly one value.
func StartGuarded(operation func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		err := errDatabaseAborted
		defer func() {
			if value := recover(); value != nil {
				cause, ok := value.(error)
				if !ok || !IsDiskError(cause) {
					panic(value)
				}
				err = cause
			}
			result <- err
		}()
		err = operation()
	}()
	return result
}
