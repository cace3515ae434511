package main

import (
	"flag"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

// The defaults describe ideal machines. Rented ones have about -host-rate 3000 -local-delay 500us -jitter 2ms -stolen-time 0.1.
var (
	hostMegabits   = flag.Float64("host-rate", 0, "Mbit/s of each server's network interface; 0 is no limit")
	localDelay     = flag.Duration("local-delay", 0, "one-way delay within a zone; 0 is the default of memnet")
	packetJitter   = flag.Duration("jitter", 0, "largest random delay of a packet")
	stolenFraction = flag.Float64("stolen-time", 0, "median fraction of the time in which a server's machine is paused; the fractions are log-normal")
)

const maxStolenFraction = 0.6

func getNetworkOptions() memnet.Options {
	return memnet.Options{LocalDelay: *localDelay, Jitter: *packetJitter}
}

// limitMachines applies -host-rate and -stolen-time to every server.
func limitMachines(cluster *clustertest.Cluster) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, id := range cluster.GetConfig().ListServers() {
		host, fraction := cluster.GetHost(id), min(maxStolenFraction, *stolenFraction*math.Exp(0.8*random.NormFloat64()))
		host.SetLink(memnet.Link{BitsPerSecond: int64(*hostMegabits * 1e6)})
		host.SetStolenTime(time.Duration(fraction * float64(memnet.StolenTimePeriod)))
	}
}
