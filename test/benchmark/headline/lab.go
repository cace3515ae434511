package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/devcluster"
)

const (
	// labScenario puts all servers in this process's namespace, and a lab behind each limited link.
	labScenario = "lab"
	// labServerHost is this process's end of the first link, which every lab can reach.
	labServerHost = "10.1.1.1"
	// The bytes of shares per byte of a file.
	writeExpansion, readExpansion = 1.8, 1.3
)

// labOptions are the flags of labScenario.
type labOptions struct {
	// duration is how long each case's writes need the whole link.
	duration      time.Duration
	casePattern   string
	parallelCount int
}

// labCase is one way in which a lab moves files.
type labCase struct {
	name          string
	transferCount int
	open          func(*lab) (labClient, error)
}

var labCases = []labCase{
	{"32 processes", 32, newCommandClient},
	{"32 transfers of one process", 32, newLibraryClient},
	{"aws s3 cp", 1, newAWSClient},
	{"4 processes", 4, newCommandClient},
	{"1 process", 1, newCommandClient},
	{"beside ranges", 1, newColleagueClient},
}

// labReport is the result of one labCase.
type labReport struct {
	Case                string  `json:"case"`
	MegabitsPerSecond   float64 `json:"link_megabits_per_second"`
	FileBytes           int     `json:"file_bytes"`
	Write               linkUse `json:"write"`
	Read                linkUse `json:"read"`
	ReducedSegmentCount int     `json:"reduced_segment_count"`
}

// linkUse holds fractions of the link's rate in the direction of the shares.
type linkUse struct {
	// FileShare counts the file bytes times their expansion, and PacketShare every byte that has crossed the link.
	FileShare   float64 `json:"file_share"`
	PacketShare float64 `json:"packet_share"`
}

func (u linkUse) String() string {
	return fmt.Sprintf("%.1f%% (packets %.1f%%)", 100*u.FileShare, 100*u.PacketShare)
}

// lab is the machine behind one link, with one file to write under several keys.
type lab struct {
	*testbed
	site      int
	directory string
	data      []byte
}

func (l *lab) getInputPath() string { return filepath.Join(l.directory, "input") }

// runLabScenario prints one JSON line for each case. Cases run at the same time, each behind a link of its own.
func (t *testbed) runLabScenario(ctx context.Context) error {
	pattern, err := regexp.Compile(t.labs.casePattern)
	if err != nil || !t.links.isLimited() {
		return errors.Join(errors.New("the lab scenario needs -link-rate, and a valid -lab-cases"), err)
	}
	if err := t.startCluster(ctx); err != nil {
		return err
	}
	if err := t.network.limitLinks(); err != nil {
		return err
	}
	var cases sync.WaitGroup
	failures, freeSites := make([]error, len(labCases)), make(chan int, zoneCount)
	for site := range min(t.labs.parallelCount, zoneCount) {
		freeSites <- site
	}
	for index, c := range labCases {
		if pattern.MatchString(c.name) {
			site := <-freeSites
			cases.Go(func() {
				defer func() { freeSites <- site }()
				if err := t.runLabCase(ctx, site, c); err != nil {
					failures[index] = fmt.Errorf("%s: %w", c.name, err)
				}
			})
		}
	}
	cases.Wait()
	return errors.Join(failures...)
}

func (t *testbed) runLabCase(ctx context.Context, site int, c labCase) (err error) {
	linkBytes := t.links.getBytesPerSecond() * t.labs.duration.Seconds()
	l := &lab{testbed: t, site: site, data: make([]byte, int(linkBytes/writeExpansion)/c.transferCount)}
	_, _ = rand.NewChaCha8([32]byte{byte(site), byte(t.dataset.Seed)}).Read(l.data) // It never fails.
	if l.directory, err = os.MkdirTemp(t.directory, "coset-lab-"); err != nil {
		return err
	}
	defer os.RemoveAll(l.directory)
	if err := os.WriteFile(l.getInputPath(), l.data, 0o600); err != nil {
		return err
	}
	client, err := c.open(l)
	if err != nil {
		return err
	}
	defer client.close()
	report := labReport{Case: c.name, MegabitsPerSecond: t.links.megabitsPerSecond, FileBytes: len(l.data)}
	outgoing, incoming := getLinkIndexes(site)
	if report.Write, err = l.measureLinkUse(ctx, c, outgoing, writeExpansion, client.put); err != nil {
		return err
	}
	if report.Read, err = l.measureLinkUse(ctx, c, incoming, readExpansion, client.verify); err != nil {
		return err
	}
	if report.ReducedSegmentCount, err = l.countReducedSegments(ctx, c); err != nil {
		return err
	}
	log.Printf("%s: write %s, read %s, %d reduced segments", c.name, report.Write, report.Read, report.ReducedSegmentCount)
	return json.NewEncoder(os.Stdout).Encode(report)
}

func (l *lab) getKey(index int) string { return fmt.Sprintf("lab%d/%d", l.site, index) }

// measureLinkUse runs all transfers of c at once. The time includes the start of the processes and their handshakes.
func (l *lab) measureLinkUse(ctx context.Context, c labCase, linkIndex int, expansion float64,
	run func(context.Context, string) error) (linkUse, error) {
	var transfers errgroup.Group
	startTime, startBytes := time.Now(), l.network.readLinkBytes()[linkIndex]
	for index := range c.transferCount {
		transfers.Go(func() error { return run(ctx, l.getKey(index)) })
	}
	err := transfers.Wait()
	capacity := time.Since(startTime).Seconds() * l.links.getBytesPerSecond()
	return linkUse{
		FileShare:   expansion * float64(c.transferCount*len(l.data)) / capacity,
		PacketShare: float64(l.network.readLinkBytes()[linkIndex]-startBytes) / capacity,
	}, err
}

func (l *lab) countReducedSegments(ctx context.Context, c labCase) (count int, err error) {
	for index := range c.transferCount {
		version, err := l.admin.Catalog.Lookup(ctx, devcluster.Bucket, l.getKey(index))
		if err != nil {
			return 0, err
		}
		for _, record := range append(version.Parts, version.Head) {
			if record.Descriptor.Dimension < l.config.Dimension {
				count++
			}
		}
	}
	return count, nil
}
