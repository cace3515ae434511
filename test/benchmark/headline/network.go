package main

import (
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// ownNetworkVariable is set in the environment of the copy of this program that has its own network namespace.
	ownNetworkVariable = "COSET_HEADLINE_OWN_NETWORK"
	zoneCount          = 5
	// linkRoundTrip is the round trip between two zones.
	linkRoundTrip = 20 * time.Millisecond
	// A link passes a burst of burstDuration at once, and at least minBurstBytes.
	burstDuration = 500 * time.Microsecond
	minBurstBytes = 16 << 10
	// Behind a priority queue, repair has the lower-effort class of RFC 8622, and minRepairShare of the link.
	repairDSCP, minRepairShare = 1, 0.02
)

// linkOptions describes the link that connects each zone to the others.
type linkOptions struct {
	megabitsPerSecond, readerShare float64
	queueDuration                  time.Duration
	congestionControl              string
	// hasPriorityQueue serves the packets with repairDSCP last.
	hasPriorityQueue bool
}

func (o linkOptions) isLimited() bool            { return o.megabitsPerSecond > 0 }
func (o linkOptions) getBytesPerSecond() float64 { return o.megabitsPerSecond * 1e6 / 8 }

// getReadRate returns the range reads per second of all zones whose own bytes equal readerShare of each link.
func (o linkOptions) getReadRate() float64 {
	meanRangeSize := (maxRangeSize - minRangeSize) / math.Log(float64(maxRangeSize)/minRangeSize)
	return zoneCount * o.readerShare * o.getBytesPerSecond() / meanRangeSize
}

func isInOwnNetwork() bool { return os.Getenv(ownNetworkVariable) != "" }

// network joins each zone through a router of its own to this process's namespace, with an MTU of 1,500:
//
//	zone: "site" --- "inside" :router: "outside" --- "zoneN" :this process
//
// The limited link is the second. Both of its queues hold forwarded packets, so a sender learns of them only by delay and loss.
type network struct {
	linkOptions
	zones, routers []*os.File
	hasDelay       bool
}

func runScript(format string, arguments ...any) error {
	script := fmt.Sprintf(format, arguments...)
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return nil
}

func runScriptIn(namespace *os.File, format string, arguments ...any) error {
	return enterNamespace(namespace, func() error { return runScript(format, arguments...) })
}

func getNamespacePath(namespace *os.File) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd())
}

// create builds the network without limits, and returns each zone's address.
func (n *network) create() (hosts []string, err error) {
	const enableForwarding = "echo 1 > /proc/sys/net/ipv4/ip_forward"
	for zone := range zoneCount {
		site, siteErr := createNamespace()
		router, routerErr := createNamespace()
		n.zones, n.routers = append(n.zones, site), append(n.routers, router)
		if err := errors.Join(siteErr, routerErr); err != nil {
			return nil, err
		}
		prefix := fmt.Sprintf("10.%d", zone+1)
		if err := errors.Join(
			runScript(`%[1]s; ip link set lo up; ip link add zone%[2]d type veth peer name outside netns %[3]s
				ip address add %[4]s.1.1/24 dev zone%[2]d; ip link set zone%[2]d up; ip route add %[4]s.0.0/24 via %[4]s.1.2`,
				enableForwarding, zone, getNamespacePath(router), prefix),
			runScriptIn(router, `%[1]s; ip link add inside type veth peer name site netns %[2]s
				ip address add %[3]s.1.2/24 dev outside; ip address add %[3]s.0.2/24 dev inside
				ip link set outside up; ip link set inside up; ip route add default via %[3]s.1.1`,
				enableForwarding, getNamespacePath(site), prefix),
			runScriptIn(site, `ip link set lo up; ip address add %[1]s.0.1/24 dev site; ip link set site up
				ip route add default via %[1]s.0.2 congctl %[2]s`, prefix, n.congestionControl),
		); err != nil {
			return nil, err
		}
		hosts = append(hosts, prefix+".0.1")
	}
	return hosts, nil
}

// formatShaper returns the commands that limit the rate of device.
func (o linkOptions) formatShaper(device string) string {
	bitsPerSecond, burstBytes := o.getBytesPerSecond()*8, max(minBurstBytes, o.getBytesPerSecond()*burstDuration.Seconds())
	if !o.hasPriorityQueue {
		return fmt.Sprintf("tc qdisc add dev %s root tbf rate %.0fbit burst %.0f latency %dus", device, bitsPerSecond, burstBytes, o.queueDuration.Microseconds())
	}
	return fmt.Sprintf(`tc qdisc add dev %[1]s root handle 1: htb default 10
		tc class add dev %[1]s parent 1: classid 1:1 htb rate %.0[2]fbit burst %.0[3]f cburst %.0[3]f quantum 1514
		tc class add dev %[1]s parent 1:1 classid 1:10 htb rate %.0[4]fbit ceil %.0[2]fbit burst %.0[3]f cburst %.0[3]f prio 0 quantum 1514
		tc class add dev %[1]s parent 1:1 classid 1:20 htb rate %.0[5]fbit ceil %.0[2]fbit cburst %.0[3]f prio 1 quantum 1514
		tc qdisc add dev %[1]s parent 1:10 bfifo limit %.0[6]f
		tc qdisc add dev %[1]s parent 1:20 bfifo limit %.0[6]f
		tc filter add dev %[1]s parent 1: protocol ip u32 match ip tos %#[7]x 0xfc flowid 1:20`,
		device, bitsPerSecond, burstBytes, (1-minRepairShare)*bitsPerSecond, minRepairShare*bitsPerSecond,
		o.getBytesPerSecond()*o.queueDuration.Seconds(), repairDSCP<<2)
}

// limitLinks applies the rate and, if the kernel has netem, the delay.
func (n *network) limitLinks() error {
	for zone, router := range n.routers {
		if err := errors.Join(
			runScript("%s", n.formatShaper(fmt.Sprintf("zone%d", zone))), runScriptIn(router, "%s", n.formatShaper("outside")),
		); err != nil {
			return err
		}
		// An offloaded packet of repair would block the link for as long as it takes to send.
		if n.hasPriorityQueue {
			if err := runScriptIn(n.zones[zone], "ip link set site gso_max_size %d", minBurstBytes); err != nil {
				return err
			}
		}
		n.hasDelay = runScriptIn(router, "tc qdisc add dev inside root netem delay %dus limit 1000000", linkRoundTrip.Microseconds()/2) == nil
	}
	if !n.hasDelay {
		log.Printf("the kernel has no netem, so the ratios add %s to both p99s", linkRoundTrip)
	}
	return nil
}

// getMissingRoundTrip returns the round trip that the links should have and lack. n may be nil.
func (n *network) getMissingRoundTrip() time.Duration {
	if n == nil || n.hasDelay {
		return 0
	}
	return linkRoundTrip
}

// getLinkIndexes returns the positions of a zone's two directions in the result of readLinkBytes.
func getLinkIndexes(zone int) (outgoing, incoming int) { return 2 * zone, 2*zone + 1 }

// readLinkBytes returns the bytes that each link has carried, with their packet headers. n may be nil.
func (n *network) readLinkBytes() []int64 {
	if n == nil {
		return nil
	}
	linkBytes := make([]int64, 2*zoneCount)
	// A failure leaves the counters at 0, which the report shows as readers that use nothing.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	devices := procfs.NetDev{}
	if thread, err := procfs.NewFS("/proc/thread-self"); err == nil {
		devices, _ = thread.NetDev()
	}
	for zone := range zoneCount {
		outgoing, incoming := getLinkIndexes(zone)
		device := devices[fmt.Sprintf("zone%d", zone)]
		linkBytes[outgoing], linkBytes[incoming] = int64(device.RxBytes), int64(device.TxBytes)
	}
	return linkBytes
}

func (n *network) close() (err error) {
	for zone := range n.zones {
		err = errors.Join(err, runScript("ip link delete zone%d", zone), n.zones[zone].Close(), n.routers[zone].Close())
	}
	return err
}
