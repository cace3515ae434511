package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/bench"
)

// The plot's geometry, in pixels.
const (
	plotWidth, plotHeight   = 820, 470
	leftMargin, rightMargin = 60, 20
	panelHeight             = 160
	latencyTop, progressTop = 55, 265
	tickCount               = 4
	// bucketDuration is the period of one latency point.
	bucketDuration = time.Second
)

type point struct{ x, y float64 }

type series struct {
	name, color string
	points      []point
}

// canvas builds an SVG image whose panels share a time axis, in seconds from the loss.
type canvas struct {
	strings.Builder
	firstSecond, lastSecond float64
}

func (c *canvas) getX(seconds float64) float64 {
	return leftMargin + (seconds-c.firstSecond)/(c.lastSecond-c.firstSecond)*(plotWidth-leftMargin-rightMargin)
}

func (c *canvas) drawText(x, y float64, anchor, color, text string) {
	fmt.Fprintf(c, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, text)
}

func (c *canvas) drawLine(color string, points ...point) {
	fmt.Fprintf(c, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, color)
	for _, p := range points {
		fmt.Fprintf(c, "%.1f,%.1f ", p.x, p.y)
	}
	c.WriteString("\"/>\n")
}

func (c *canvas) drawPanel(top float64, title string, lines ...series) {
	highest := 1e-9
	for _, line := range lines {
		for _, p := range line.points {
			highest = max(highest, p.y)
		}
	}
	magnitude := math.Pow(10, math.Floor(math.Log10(highest/tickCount)))
	step := math.Ceil(highest/tickCount/magnitude) * magnitude
	getY := func(value float64) float64 { return top + panelHeight*(1-value/step/tickCount) }
	for tick := range tickCount + 1 {
		y := getY(float64(tick) * step)
		c.drawLine("#e4e4e4", point{leftMargin, y}, point{plotWidth - rightMargin, y})
		c.drawText(leftMargin-6, y+4, "end", "#444", fmt.Sprintf("%.4g", float64(tick)*step))
	}
	c.drawText(leftMargin, top-8, "start", "#000", title)
	for position, line := range lines {
		var pixels []point
		for _, p := range line.points {
			pixels = append(pixels, point{c.getX(p.x), getY(p.y)})
		}
		c.drawLine(line.color, pixels...)
		c.drawText(plotWidth-rightMargin-float64(position)*110, top-8, "end", line.color, line.name)
	}
}

func (c *canvas) drawMarker(at time.Duration, label string) {
	x := c.getX(at.Seconds())
	c.drawLine("#999", point{x, latencyTop}, point{x, progressTop + panelHeight})
	c.drawText(x-4, latencyTop+panelHeight+18, "end", "#444", label)
}

// writePlot draws read latency and repair progress over time. It draws nothing without a directory or a load.
func writePlot(directory string, report *report, result *bench.Result, trial *trial) error {
	if directory == "" || result == nil {
		return nil
	}
	line := &trial.timeline
	c := &canvas{firstSecond: -trial.healthyDuration.Seconds(), lastSecond: line.end.Seconds()}
	median, tail := series{name: "p50", color: "#1f77b4"}, series{name: "p99", color: "#d62728"}
	loss := trial.lostAt.Sub(result.StartTime)
	for start := -trial.healthyDuration; start+bucketDuration/2 < line.end; start += bucketDuration {
		latency, middle := result.SummarizeWindow(loss+start, loss+start+bucketDuration).Reads.FirstByte, (start + bucketDuration/2).Seconds()
		median.points, tail.points = append(median.points, point{middle, latency.P50}), append(tail.points, point{middle, latency.P99})
	}
	progress := series{name: "rebuilt", color: "#2ca02c", points: []point{{c.firstSecond, 0}, {0, 0}}}
	for _, sample := range line.points {
		progress.points = append(progress.points, point{sample.time.Seconds(), float64(sample.rebuiltBytes) / 1e6})
	}

	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n", plotWidth, plotHeight)
	c.WriteString(`<rect width="100%" height="100%" fill="#fff"/>` + "\n")
	c.drawText(plotWidth/2, 20, "middle", "#000", fmt.Sprintf("%s: %d servers, %.0f files/s; read p99 %.2f times healthy, rebuilt in %.0f s",
		report.Scenario, report.ServerCount, report.Rate, report.ReadP99Ratio, report.RebuildSeconds))
	c.drawPanel(latencyTop, "Time to the first verified byte of a read, per second (ms)", median, tail)
	c.drawPanel(progressTop, "Repair progress (MB)", progress)
	c.drawMarker(0, "loss")
	c.drawMarker(line.start, "start")
	c.drawMarker(line.end, "full redundancy")
	for second := math.Ceil(c.firstSecond/5) * 5; second <= c.lastSecond; second += 5 {
		c.drawText(c.getX(second), progressTop+panelHeight+18, "middle", "#444", fmt.Sprint(second))
	}
	c.drawText(plotWidth/2, plotHeight-8, "middle", "#000", "Seconds from the loss")
	c.WriteString("</svg>\n")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, fmt.Sprintf("rebuild-%d-%s.svg", report.ServerCount, report.Scenario)), []byte(c.String()), 0o644)
}
