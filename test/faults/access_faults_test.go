//go:build unix

package faults

import (
	"syscall"
	"testing"
	"time"

	"github.com/tinmoor/coset/test/faults/hook"
)

// listAccessFaults returns faults that run only by name, because a longer listFaults would change the run of every seed.
func listAccessFaults() (faults []fault) {
	for name, errno := range map[string]syscall.Errno{"no-permission": syscall.EACCES, "no-descriptor": syscall.EMFILE} {
		faults = append(faults, fault{name: name + ":" + allServers.name, scope: allServers, isAvailable: hasHooks, inject: func(c *campaign, targets []string) {
			servers := c.resolveTargets(targets)
			c.setHooks(servers, hook.Settings{OpenErrno: errno})
			time.Sleep(5 * time.Second) // A store closes an idle file within 4 s.
			c.setHooks(servers, hook.Settings{CrashesNow: true})
			c.startServers(servers)
		}})
	}
	return faults
}

func TestAccessErrorCampaign(t *testing.T) {
	skipIfShort(t)
	c := startCampaign(t, buildExecutables(t, false), variant{GroupCount: 5, HasHooks: true}, 1)
	c.runNamedFaults("no-permission:all", "no-descriptor:all")
	c.finish()
}
