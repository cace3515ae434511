package consensus

import (
	"context"
	"errors"
	"fmt"

	"github.com/tinmoor/coset/internal/consensus/storage"
)

var errDatabaseAborted = errors.New("the catalog database aborted the operation after a disk error")

// startGuarded runs operation in a goroutine of its own, which Pebble may end through Fatalf or with a panic that
// carries a disk error. The channel receives exactly one value.
func startGuarded(operation func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		err := errDatabaseAborted
		defer func() {
			if value := recover(); value != nil {
				cause, ok := value.(error)
				if !ok || !storage.IsDiskError(cause) {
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

// closeDatabase tolerates the panic with which Close reports a leaked table reference, if the member has stopped
// because of damage or a disk error. Close has released the directory's lock by then.
func (n *node) closeDatabase() (err error) {
	if cause := context.Cause(n.ctx); storage.IsCorruption(cause) || storage.IsDiskError(cause) {
		defer func() {
			if value := recover(); value != nil {
				err = fmt.Errorf("close the damaged catalog database: %v", value)
			}
		}()
	}
	return n.database.Close()
}
