//go:build linux

package main

import (
	"fmt"
	"io"
	"log"
	"slices"
	"strings"
)

// unit is the unit of a measurement, and says which direction is better.
type unit struct {
	name          string
	isLowerBetter bool
}

var (
	megabytesPerSecond    = unit{"MB/s", false}
	operationsPerSecond   = unit{"operations/s", false}
	milliseconds          = unit{"ms", true}
	cpuSecondsPerGigabyte = unit{"CPU-s/GB", true}
	cpuMillisecondsEach   = unit{"CPU-ms each", true}
)

// series holds the repeated measurements of one system.
type series struct {
	system string
	values []float64
}

func (s *series) getMedian() float64 { return slices.Sorted(slices.Values(s.values))[len(s.values)/2] }

func (s *series) String() string {
	if s == nil {
		return ""
	}
	return fmt.Sprintf("%s: %s (%s to %s)", s.system, formatValue(s.getMedian()), formatValue(slices.Min(s.values)), formatValue(slices.Max(s.values)))
}

func formatValue(value float64) string {
	if value < 100 {
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.0f", value)
}

// row compares its first system with the best of the others.
type row struct {
	name   string
	unit   unit
	series []*series
}

type report struct{ rows []*row }

// record adds one measurement to the row of the suite with this name and unit.
func (e *environment) record(name string, unit unit, system string, value float64) {
	name = e.suite.name + ": " + name
	log.Printf("%s, %s: %s %s", name, system, formatValue(value), unit.name)
	row := findOrAppend(&e.report.rows, &row{name: name, unit: unit}, func(row *row) bool { return row.name == name && row.unit == unit })
	series := findOrAppend(&row.series, &series{system: system}, func(series *series) bool { return series.system == system })
	series.values = append(series.values, value)
}

func findOrAppend[T any](list *[]T, absent T, isMatch func(T) bool) T {
	if index := slices.IndexFunc(*list, isMatch); index >= 0 {
		return (*list)[index]
	}
	*list = append(*list, absent)
	return absent
}

// getAdvantage returns how many times better the first system is than other.
func (r *row) getAdvantage(other *series) float64 {
	if r.unit.isLowerBetter {
		return other.getMedian() / r.series[0].getMedian()
	}
	return r.series[0].getMedian() / other.getMedian()
}

// print writes a Markdown table of medians and ranges.
func (r *report) print(output io.Writer) {
	fmt.Fprintln(output, "| Work | Unit | Measured | Best comparison | Advantage |\n|---|---|---|---|---|")
	for _, row := range r.rows {
		var best *series
		advantage := ""
		for _, other := range row.series[1:] {
			if best == nil || row.getAdvantage(other) < row.getAdvantage(best) {
				best, advantage = other, fmt.Sprintf("%.2f", row.getAdvantage(other))
			}
		}
		fmt.Fprintf(output, "| %s |\n", strings.Join([]string{row.name, row.unit.name, row.series[0].String(), best.String(), advantage}, " | "))
	}
}
