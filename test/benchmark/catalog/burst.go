package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport/rawtcp"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
	"github.com/tinmoor/coset/test/benchmark/instrument"
	"github.com/tinmoor/coset/test/benchmark/modelbuild"
)

// cacheBytesPerEntry is a page cache of 6 GB for 20 million entries.
const cacheBytesPerEntry = 300

var (
	roundTrip = flag.Duration("round-trip", 20*time.Millisecond, "with -clients: the round trip between two zones, and between a client and every zone")
	idleTime  = flag.Duration("idle-time", 0, "with -clients: the time between the voters' cold start and the burst")
)

func dialWithDelay(ctx context.Context, _ topology.ServerID, address string) (net.Conn, error) {
	return instrument.Dial(ctx, address, rawtcp.Dial)
}

// runBurst starts the voters with empty page caches. Each of the first operations then uses a client without connections.
func runBurst(ctx context.Context) (err error) {
	c := &cluster{entryCount: *largeCount, directory: filepath.Join(*directory, fmt.Sprintf("%d-%d", *largeCount, *partCount))}
	if c.executable, err = modelbuild.BuildProgram(ctx, *directory, "./test/benchmark/catalog"); err != nil {
		return err
	}
	if err := c.generate(ctx, *basePort); err != nil {
		return err
	}
	if err := c.writeModelSettings(); err != nil {
		return err
	}
	defer c.stop()
	if err := c.start(ctx); err != nil {
		return err
	}
	settings, err := config.LoadClient(c.files.GetClientConfigPath())
	if err := errors.Join(err, instrument.StartModels([]string{"--config", c.files.GetClientConfigPath()})); err != nil {
		return err
	}
	settings.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return dialWithDelay(ctx, topology.ServerID{}, address)
	}
	for range *clientCount {
		opened, err := session.Open(settings)
		if err != nil {
			return err
		}
		defer opened.Close()
		c.clients = append(c.clients, opened)
	}
	time.Sleep(*idleTime)
	for round := range *roundCount {
		before, startTime := c.sampleVoters(), time.Now()
		c.measure(ctx, fmt.Sprint("round ", round+1))
		if err := c.printVoterLoad(ctx, before, time.Since(startTime).Seconds()); err != nil {
			return err
		}
	}
	return c.printMemory()
}

func (c *cluster) writeModelSettings() error {
	signed, err := c.files.ReadConfig()
	if err != nil {
		return err
	}
	listRemoteAddresses := func(zone int) (addresses []string) {
		for _, group := range signed.Groups {
			if group.Zone != zone && *roundTrip > 0 {
				addresses = append(addresses, group.Addresses...)
			}
		}
		return addresses
	}
	disk := harddisk.Parameters{SeeksPerSecond: 150, BytesPerSecond: 200e6, CacheBytes: int64(c.entryCount) * cacheBytesPerEntry, PageLifetime: time.Hour}
	err = instrument.WriteSettings(c.files.GetClientConfigPath(), instrument.Settings{RoundTrip: *roundTrip, RemoteAddresses: listRemoteAddresses(config.NoZone)})
	for _, server := range signed.ListServers() {
		err = errors.Join(err, instrument.WriteSettings(c.getConfigPath(server), instrument.Settings{
			DataDirectory: c.files.GetDataDirectory(server), Disk: disk,
			RoundTrip: *roundTrip, RemoteAddresses: listRemoteAddresses(signed.FindGroup(server.Group).Zone),
		}))
	}
	return err
}

// voterSample holds the totals of one voter.
type voterSample struct {
	cpuSeconds float64
	disk       harddisk.Counters
}

func (c *cluster) sampleVoters() map[topology.ServerID]voterSample {
	samples := map[topology.ServerID]voterSample{}
	for _, voter := range c.admin.Credentials.GetConfig().InitialVoters {
		counters, err := instrument.FetchCounters(c.getConfigPath(voter))
		process, processErr := procfs.NewProc(c.processes[voter].Process.Pid)
		stat, statErr := process.Stat()
		if err := errors.Join(err, processErr, statErr); err != nil {
			log.Print(err)
		}
		samples[voter] = voterSample{stat.CPUTime(), counters.Disk}
	}
	return samples
}

// printVoterLoad prints the rates since before, of the leader and of the follower with the median CPU time.
func (c *cluster) printVoterLoad(ctx context.Context, before map[topology.ServerID]voterSample, seconds float64) error {
	after := c.sampleVoters()
	status, err := c.admin.Catalog.GetStatus(ctx)
	if err != nil {
		return err
	}
	var followers []string
	describeLoad := func(voter topology.ServerID) string {
		disk := after[voter].disk.Subtract(before[voter].disk)
		return fmt.Sprintf("%.2f cores, %3.0f seeks/s with %2.0f flushes/s, %3.0f MB/s read", (after[voter].cpuSeconds-before[voter].cpuSeconds)/seconds,
			float64(disk.SeekCount)/seconds, float64(disk.FlushCount)/seconds, float64(disk.ReadBytes)/seconds/1e6)
	}
	for voter := range after {
		if voter != status.Leader {
			followers = append(followers, describeLoad(voter))
		}
	}
	slices.Sort(followers)
	logText, err := os.ReadFile(c.files.GetLogPath(status.Leader))
	fmt.Printf("  leader %s, after %d elections: %s; follower: %s\n", status.Leader, strings.Count(string(logText), "catalog leader changed"),
		describeLoad(status.Leader), followers[len(followers)/2])
	return err
}
