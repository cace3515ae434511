package membership

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// registrationTimeout covers the takeover by a new coordinator, its report, and the commit of that.
	registrationTimeout      = 5 * time.Second
	registrationPollInterval = 50 * time.Millisecond
)

// IsDiskRegistered reports whether the cached map has this server's disk. The catalog counts only such a disk as retired when it
// leaves, so no other may take a share. It does not block.
func (m *Monitor) IsDiskRegistered() bool {
	clusterMap := m.options.Catalog.GetCachedMap()
	return clusterMap != nil && clusterMap.GetServer(m.self).Disk == m.options.DiskID
}

// WaitForDiskRegistration returns nil once IsDiskRegistered is true, and errcode.ErrUnavailable after a few seconds.
func (m *Monitor) WaitForDiskRegistration(ctx context.Context) error {
	for deadline := time.Now().Add(registrationTimeout); !m.IsDiskRegistered(); {
		// The next poll would name a newer map only after up to pollInterval.
		wait.SendSignal(m.mapSignal)
		if time.Now().After(deadline) || wait.Sleep(ctx, registrationPollInterval) != nil {
			return errcode.New(errcode.Unavailable, "the catalog has not yet registered the disk of server %s", m.self)
		}
	}
	return nil
}
