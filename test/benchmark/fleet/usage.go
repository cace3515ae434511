package main

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
	"github.com/tinmoor/coset/test/benchmark/instrument"
)

const (
	usageSuffix   = ".usage.json"
	usageInterval = time.Second
)

// hostUsage holds a host's totals at one time.
type hostUsage struct {
	Time                      time.Time
	CoreCount                 int
	BusySeconds, StealSeconds float64
	// SentBytes counts the busiest network interface except loopback.
	SentBytes            uint64
	AvailableMemoryBytes uint64
	Processes            map[string]processUsage
	// Goroutines is the count of one process, by function. The processes take turns.
	Goroutines      map[string]int
	ProfiledProcess string
}

type processUsage struct {
	CPUSeconds        float64
	Disk              harddisk.Counters
	PeakResidentBytes uint64
	HasCatalog        bool
}

// recordUsage appends a hostUsage with the named processes to this host's file in each usageInterval. It also resizes the page
// cache of a server that has got or lost the catalog.
func (o *options) recordUsage(ctx context.Context, names []string) error {
	output, err := os.Create(filepath.Join(o.recordDirectory, o.host+usageSuffix))
	if err != nil {
		return err
	}
	defer output.Close()
	hadCatalog := map[string]bool{}
	for _, name := range names {
		hadCatalog[name] = o.hasCatalog(name)
	}
	for turn := 0; wait.Sleep(ctx, time.Until(time.Now().Truncate(usageInterval).Add(usageInterval))) == nil; turn++ {
		usage, err := readHostUsage()
		if err != nil {
			return err
		}
		for _, name := range names {
			// A process that does not run has no totals.
			if totals, err := o.readProcessUsage(name); err == nil {
				usage.Processes[name] = totals
				if totals.HasCatalog != hadCatalog[name] {
					hadCatalog[name] = totals.HasCatalog
					// A process that ends meanwhile gets its parameters at its next start.
					_ = instrument.SetSpeed(o.getProcessConfigPath(name), instrument.Settings{Disk: selectDiskParameters(totals.HasCatalog), RoundTrip: o.roundTrip})
				}
			}
		}
		usage.ProfiledProcess = names[turn%len(names)]
		usage.Goroutines, _ = instrument.CountGoroutines(o.getProcessConfigPath(usage.ProfiledProcess))
		if err := json.NewEncoder(output).Encode(usage); err != nil {
			return err
		}
	}
	return nil
}

func readHostUsage() (hostUsage, error) {
	usage := hostUsage{Time: time.Now(), Processes: map[string]processUsage{}}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return usage, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return usage, err
	}
	cpu := stat.CPUTotal
	usage.CoreCount, usage.BusySeconds, usage.StealSeconds = len(stat.CPU), cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Steal
	memory, err := proc.Meminfo()
	if err != nil {
		return usage, err
	}
	usage.AvailableMemoryBytes = *memory.MemAvailableBytes
	interfaces, err := proc.NetDev()
	for name, counters := range interfaces {
		if name != "lo" {
			usage.SentBytes = max(usage.SentBytes, counters.TxBytes)
		}
	}
	return usage, err
}

func (o *options) readProcessUsage(name string) (processUsage, error) {
	processID, err := o.readProcessID(name)
	if err != nil {
		return processUsage{}, err
	}
	process, err := procfs.NewProc(processID)
	if err != nil {
		return processUsage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return processUsage{}, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return processUsage{}, err
	}
	counters, err := instrument.FetchCounters(o.getProcessConfigPath(name))
	return processUsage{stat.CPUTime(), counters.Disk, status.VmHWM, o.hasCatalog(name)}, err
}
