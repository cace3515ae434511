package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/bench"
)

const (
	// A server has finished a phase when its disk has transferred finishedShare of its bytes of that phase. It takes part if
	// those are participantShare of the busiest disk's.
	finishedShare, participantShare = 0.98, 0.1
	// A function has an idle loop if it has goroutines in the idleDuration before the first phase, and at most maxIdleLoopCount.
	idleDuration, maxIdleLoopCount = 20 * time.Second, 8
	listedCount                    = 4
)

// measurement is a value of a named machine, server or function.
type measurement struct {
	name  string
	value float64
}

// printBreakdown prints where the time of each phase went, from the records of all hosts below recordDirectory.
func printBreakdown(recordDirectory, periods string) error {
	usages, records := map[string][]hostUsage{}, map[string]map[string]phaseRecord{}
	if err := filepath.WalkDir(recordDirectory, func(path string, _ fs.DirEntry, err error) error {
		name := filepath.Base(path)
		if host, isUsage := strings.CutSuffix(name, usageSuffix); isUsage {
			usages[host], err = readRecords[hostUsage](path)
		} else if strings.HasSuffix(name, phaseSuffix) {
			var list []phaseRecord
			list, err = readRecords[phaseRecord](path)
			for _, record := range list {
				if records[record.Name] == nil {
					records[record.Name] = map[string]phaseRecord{}
				}
				records[record.Name][record.Host] = mergeRecords(records[record.Name][record.Host], record)
			}
		}
		return err
	}); err != nil {
		return err
	}
	names := slices.SortedFunc(maps.Keys(records), func(a, b string) int { return getStart(records[a]).Compare(getStart(records[b])) })
	if len(names) == 0 {
		return fmt.Errorf("%s has no record of a phase", recordDirectory)
	}
	idleLoops := findIdleLoops(usages, getStart(records[names[0]]))
	for _, series := range usages {
		for _, usage := range series {
			maps.DeleteFunc(usage.Goroutines, func(site string, count int) bool { return idleLoops[site] && count <= maxIdleLoopCount })
		}
	}
	for _, name := range names {
		fmt.Printf("\n%s\n", name)
		printPhase(records[name], usages)
		if err := printPeriods(name, records[name], usages, periods); err != nil {
			return err
		}
	}
	printMemory(usages)
	return nil
}

// readRecords ignores a last record that was still being written.
func readRecords[T any](path string) (records []T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var record T
		if err := decoder.Decode(&record); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return records, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		records = append(records, record)
	}
}

func getStart(clients map[string]phaseRecord) time.Time {
	return slices.MinFunc(slices.Collect(maps.Values(clients)), func(a, b phaseRecord) int { return a.Start.Compare(b.Start) }).Start
}

func printPhase(clients map[string]phaseRecord, usages map[string][]hostUsage) {
	start := getStart(clients)
	var operations bench.Result
	mismatchCount := 0
	var clientEnds, clientGigabytes []measurement
	for host, record := range clients {
		operations.Samples = append(operations.Samples, record.Samples...)
		mismatchCount += record.MismatchCount
		var byteCount int64
		for _, sample := range record.Samples {
			byteCount += sample.Size
		}
		clientEnds = append(clientEnds, measurement{host, record.End.Sub(start).Seconds()})
		clientGigabytes = append(clientGigabytes, measurement{host, float64(byteCount) / 1e9})
		if record.Failure != "" {
			fmt.Printf("  %s failed: %.300s\n", host, record.Failure)
		}
	}
	getTime := func(seconds float64) time.Time { return start.Add(time.Duration(seconds * float64(time.Second))) }
	printDistribution("clients finished, s", clientEnds)
	printDistribution("GB per client", clientGigabytes)
	end := getTime(getQuantile(clientEnds, 1))
	slices.SortFunc(operations.Samples, func(a, b bench.Sample) int { return cmp.Compare(a.Start, b.Start) })
	fmt.Printf("  %s\n  wrong answers: %d\n", formatSummary(operations.SummarizeWindow(0, end.Sub(start))), mismatchCount)
	serverEnds := findServerEnds(usages, start, end)
	printDistribution("disks finished, s", serverEnds)
	fmt.Println("  whole phase:")
	printUsage(usages, start, end, false)
	fmt.Println("  until 90% had finished:")
	if len(operations.Samples) == 0 {
		clientEnds = serverEnds
	}
	printUsage(usages, start, getTime(getQuantile(clientEnds, 0.9)), true)
}

func formatSummary(summary bench.Summary) string {
	formatOperations := func(kind bench.Operations) string {
		return fmt.Sprintf("%d, %d failed, %.1f GB, p50 %.0f ms, p99 %.0f ms", kind.Count, kind.FailureCount, float64(kind.Bytes)/1e9, kind.Latency.P50, kind.Latency.P99)
	}
	return fmt.Sprintf("reads: %s; writes: %s", formatOperations(summary.Reads), formatOperations(summary.Writes))
}

// getRole returns "client", "server", or "voter" for a server that has the catalog.
func (u hostUsage) getRole(process string) string {
	switch {
	case process == gatewayName:
		return "client"
	case u.Processes[process].HasCatalog:
		return "voter"
	}
	return "server"
}

// printMemory prints each process's peak, and the memory that each host has used.
func printMemory(usages map[string][]hostUsage) {
	rows := map[string][]measurement{}
	for host, series := range usages {
		peaks, roles := map[string]uint64{}, map[string]string{}
		for _, usage := range series {
			for name, process := range usage.Processes {
				if process.PeakResidentBytes > peaks[name] {
					peaks[name] = process.PeakResidentBytes
					roles[name] = usage.getRole(name)
				}
			}
		}
		for name, peak := range peaks {
			title := roles[name] + " processes' peak GB"
			rows[title] = append(rows[title], measurement{name, float64(peak) / 1e9})
		}
		if len(series) > 0 {
			least := slices.MinFunc(series, func(a, b hostUsage) int { return cmp.Compare(a.AvailableMemoryBytes, b.AvailableMemoryBytes) })
			const title = "hosts' largest decrease of available GB"
			rows[title] = append(rows[title], measurement{host, float64(series[0].AvailableMemoryBytes-least.AvailableMemoryBytes) / 1e9})
		}
	}
	fmt.Println("\nmemory")
	for _, title := range slices.Sorted(maps.Keys(rows)) {
		printDistribution(title, rows[title])
	}
}

func selectUsages(series []hostUsage, start, end time.Time) []hostUsage {
	return slices.DeleteFunc(slices.Clone(series), func(usage hostUsage) bool {
		return usage.Time.Before(start.Add(-usageInterval)) || usage.Time.After(end.Add(usageInterval))
	})
}

// accumulate returns the increase of a process's total until each of series. A restart resets the total.
func accumulate(series []hostUsage, name string, getTotal func(processUsage) float64) []float64 {
	sums := make([]float64, len(series))
	previous := getTotal(series[0].Processes[name])
	for index := 1; index < len(series); index++ {
		sums[index] = sums[index-1]
		if usage, isRunning := series[index].Processes[name]; isRunning {
			sums[index] += max(0, getTotal(usage)-previous)
			previous = getTotal(usage)
		}
	}
	return sums
}

func getDiskBytes(usage processUsage) float64 {
	return float64(usage.Disk.ReadBytes + usage.Disk.WrittenBytes)
}

func findServerEnds(usages map[string][]hostUsage, start, end time.Time) (ends []measurement) {
	totals := map[string]float64{"": 0}
	for _, series := range usages {
		if series = selectUsages(series, start, end); len(series) == 0 {
			continue
		}
		for name := range series[len(series)-1].Processes {
			sums := accumulate(series, name, getDiskBytes)
			totals[name] = sums[len(sums)-1]
			index, _ := slices.BinarySearch(sums, finishedShare*totals[name])
			ends = append(ends, measurement{name, series[index].Time.Sub(start).Seconds()})
		}
	}
	largest := slices.Max(slices.Collect(maps.Values(totals)))
	return slices.DeleteFunc(ends, func(server measurement) bool { return totals[server.name] <= participantShare*largest })
}

// printUsage prints totals, or if isRelative the rates and the goroutines.
func printUsage(usages map[string][]hostUsage, start, end time.Time, isRelative bool) {
	rows := map[string][]measurement{}
	goroutines, profileCounts := map[string]map[string]float64{"server": {}, "voter": {}, "client": {}}, map[string]float64{}
	for host, wholeSeries := range usages {
		series := selectUsages(wholeSeries, start, end)
		if len(series) < 2 {
			continue
		}
		first, last := series[0], series[len(series)-1]
		role := "server"
		if last.ProfiledProcess == gatewayName {
			role = "client"
		} else if len(last.Processes) == 0 {
			continue
		}
		addRow := func(totalTitle, rateTitle, name string, total, rateFactor float64) {
			if isRelative {
				totalTitle, total = rateTitle, rateFactor*total/last.Time.Sub(first.Time).Seconds()
			}
			rows[role+" "+totalTitle] = append(rows[role+" "+totalTitle], measurement{name, total})
		}
		addRow("hosts' CPU-s", "hosts computing, %", host, last.BusySeconds-first.BusySeconds, 100/float64(last.CoreCount))
		addRow("hosts' stolen CPU-s", "hosts' steal, %", host, last.StealSeconds-first.StealSeconds, 100/float64(last.CoreCount))
		addRow("hosts' sent GB", "hosts sending, Gbit/s", host, float64(last.SentBytes-first.SentBytes)/1e9, 8)
		for name := range last.Processes {
			role = last.getRole(name)
			getIncrease := func(getTotal func(processUsage) float64) float64 {
				return accumulate(series, name, getTotal)[len(series)-1]
			}
			addRow("processes' CPU-s", "processes, cores", name, getIncrease(func(u processUsage) float64 { return u.CPUSeconds }), 1)
			if role != "client" {
				addRow("disks' busy s", "disks busy, %", name, getIncrease(func(u processUsage) float64 { return u.Disk.BusyTime.Seconds() }), 100)
				addRow("disks' seeks", "disks' seeks/s", name, getIncrease(func(u processUsage) float64 { return float64(u.Disk.SeekCount) }), 1)
				addRow("disks' MB", "disks' MB/s", name, getIncrease(getDiskBytes)/1e6, 1)
			}
		}
		for _, usage := range series {
			role = usage.getRole(usage.ProfiledProcess)
			if usage.Goroutines != nil {
				profileCounts[role]++
			}
			for site, count := range usage.Goroutines {
				goroutines[role][site] += float64(count)
			}
		}
	}
	for _, title := range slices.Sorted(maps.Keys(rows)) {
		printDistribution("  "+title, rows[title])
	}
	for role, profileCount := range profileCounts {
		if isRelative && profileCount > 0 {
			printGoroutines(role, goroutines[role], profileCount)
		}
	}
}

// findIdleLoops returns the functions that had goroutines on a server before the first phase.
func findIdleLoops(usages map[string][]hostUsage, firstStart time.Time) map[string]bool {
	loops := map[string]bool{}
	for _, series := range usages {
		for _, usage := range selectUsages(series, firstStart.Add(-idleDuration), firstStart.Add(-2*usageInterval)) {
			for site := range usage.Goroutines {
				loops[site] = !strings.HasSuffix(site, "(disk)")
			}
		}
	}
	return loops
}

func printGoroutines(role string, counts map[string]float64, profileCount float64) {
	var sites []measurement
	for site, count := range counts {
		sites = append(sites, measurement{site, count / profileCount})
	}
	fmt.Printf("    goroutines per %s: %s\n", role, formatLargest(sites, 3*listedCount))
}

func getQuantile(values []measurement, quantile float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.SortFunc(values, func(a, b measurement) int { return cmp.Compare(a.value, b.value) })
	return values[max(0, int(quantile*float64(len(values))+0.999)-1)].value
}

func formatLargest(values []measurement, count int) string {
	var texts []string
	for _, entry := range slices.SortedFunc(slices.Values(values), func(a, b measurement) int { return cmp.Compare(b.value, a.value) })[:min(count, len(values))] {
		texts = append(texts, fmt.Sprintf("%s %.2f", entry.name, entry.value))
	}
	return strings.Join(texts, ", ")
}

func printDistribution(title string, values []measurement) {
	var sum float64
	for _, entry := range values {
		sum += entry.value
	}
	fmt.Printf("  %s: %d, sum %.1f, p50 %.2f, p90 %.2f, largest %s\n",
		title, len(values), sum, getQuantile(values, 0.5), getQuantile(values, 0.9), formatLargest(values, listedCount))
}
