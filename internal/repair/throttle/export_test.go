package throttle

import (
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// SelectZoneArbiter returns the server that arbitrates the links from the zone of credentials.
func SelectZoneArbiter(credentials *identity.Credentials, getMap func() *topology.Map) topology.ServerID {
	t := &Throttle{self: credentials.GetSelf()}
	selector := &arbiterSelector{options: &Options{Credentials: credentials, GetMap: getMap}, isSharing: t.isInSameZone}
	return selector.selectArbiter()
}
