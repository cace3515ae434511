package audit

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// campaign follows adversaries through the life of segments of one dimension. It counts whatever is
// learned about any of their stripes as learned about one and the same stripe.
type campaign struct {
	*testbed
	code     *mrlrc.Code
	segments map[segment.ID]*writtenSegment
	// batch holds the segments, all of one placement, that runRepair rebuilds.
	batch []*writtenSegment
	forms [secretKindCount]*stripeForms

	analyses errgroup.Group
	mutex    sync.Mutex
	views    []*adversaryView
	// transcripts holds all transcripts until keepsTranscripts is cleared.
	transcripts      []*transcript
	keepsTranscripts bool
	counts           map[string]int
}

// newWriteCampaign recovers the forms of the writes. The campaign has no batch to repair.
func (b *testbed) newWriteCampaign(code *mrlrc.Code, segments []*writtenSegment, draws [][]byte) *campaign {
	c := &campaign{testbed: b, code: code, segments: map[segment.ID]*writtenSegment{}, keepsTranscripts: true, counts: map[string]int{"segments": len(segments)}}
	c.analyses.SetLimit(runtime.GOMAXPROCS(0))
	var err error
	c.forms, err = recoverStripeForms(code, segments, draws)
	require.NoError(b, err)
	for _, s := range segments {
		require.Equal(b, code.GetDimension(), s.descriptor.Dimension)
		c.segments[s.id] = s
	}
	return c
}

// newCampaign is newWriteCampaign, with a batch of equal segments from one placement.
func (b *testbed) newCampaign(code *mrlrc.Code, segments []*writtenSegment, draws [][]byte) *campaign {
	c, batches := b.newWriteCampaign(code, segments, draws), map[string][]*writtenSegment{}
	for _, s := range segments {
		require.Empty(b, s.partialBlocks)
		key := fmt.Sprint(s.groups, len(s.shares[0]))
		if batches[key] = append(batches[key], s); len(batches[key]) > len(c.batch) {
			c.batch = batches[key]
		}
	}
	require.GreaterOrEqual(b, len(c.batch), batchSegmentCount)
	c.batch = c.batch[:batchSegmentCount]
	return c
}

// newEncodedCampaign stores segments of the production encoder, with randomCount random symbols per stripe.
func (b *testbed) newEncodedCampaign(randomCount int) *campaign {
	code, err := mrlrc.GetCode(b.config.Shape, b.config.Dimension, randomCount)
	require.NoError(b, err)
	segments, draws := encodeSegments(b.T, b.config, code, entropy.New(nil))
	b.storeShares(segments, b.listHolders(segments[0]))
	return b.newCampaign(code, segments, draws)
}

// addAdversaries starts to follow adversaries, from the first transcript on.
func (c *campaign) addAdversaries(adversaries ...*adversary) {
	require.NoError(c, c.analyses.Wait())
	require.True(c, c.keepsTranscripts)
	for _, a := range adversaries {
		l, _ := observeAll(c.config, a, c.transcripts)
		c.views = append(c.views, l)
	}
}

func (c *campaign) addGreedyAdversary(name string, serverCount, trunkCount int) {
	require.NoError(c, c.analyses.Wait())
	c.addAdversaries(searchAdversary(c.config, c.forms[payloadSecret], c.transcripts, name, serverCount, trunkCount))
}

// analyseRecording ends the recorder's interval, once no job runs, and adds it to the views in the background.
func (c *campaign) analyseRecording() {
	c.waitUntilIdle()
	recorded, keepsTranscripts := c.takeRecording(), c.keepsTranscripts
	c.analyses.Go(func() error {
		repairs, checks, err := splitChecks(c.config, c.segments, recorded)
		if err != nil {
			return err
		}
		for _, t := range checks {
			c.addTranscript(t, keepsTranscripts)
		}
		transcripts, err := splitRecording(c.config, c.segments, repairs)
		if err != nil {
			return err
		}
		for _, t := range transcripts {
			if err := t.recoverForms(c.config); err != nil {
				return err
			}
			c.addTranscript(t, keepsTranscripts)
		}
		c.countJobs(recorded)
		return cmp.Or(recorded.findPadsOnDisks(), recorded.findPlaintext(), recorded.findStraySymbols())
	})
}

func (c *campaign) addTranscript(t *transcript, isKept bool) {
	for _, l := range c.views {
		observed := l.observeTranscript(c.config, t)
		c.mutex.Lock()
		l.addCombinations(observed.combinations)
		c.mutex.Unlock()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts["explained vectors"] += len(t.vectors)
	if isKept {
		c.transcripts = append(c.transcripts, t)
	}
}

func (c *campaign) countJobs(recorded *recording) {
	// splitRecording has already decoded the jobs without an error.
	jobs, _ := listJobs(recorded.messages)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, job := range jobs {
		if len(job.Plan.Relays) > 0 {
			c.counts["jobs with relays"]++
		}
		switch {
		case job.Plan.IsLocal():
			c.counts["local jobs"]++
		case len(job.Plan.Targets) == 0:
			c.counts["scrub jobs"]++
		default:
			c.counts["global jobs"]++
		}
	}
}

// measureLeakage returns the leaked dimensions of each adversary by name, and logs them.
func (c *campaign) measureLeakage() map[string]int {
	c.Helper()
	require.NoError(c, c.analyses.Wait())
	var report strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Fprintf(&report, "; %d %s", c.counts[name], name)
	}
	table := tabwriter.NewWriter(&report, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nadversary\tsecret\tlearned rank\tleaked dimensions")
	leakage := map[string]int{}
	for _, l := range c.views {
		learnedRank, leakedRank := c.forms[l.target].measureLeakage(l.combinations)
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\n", l.name, [...]string{payloadSecret: "payload", keySecret: "key"}[l.target], learnedRank, leakedRank)
		leakage[l.name] = leakedRank
	}
	require.NoError(c, table.Flush())
	c.Logf("k = %d%s", c.code.GetDimension(), report.String())
	return leakage
}

// requireSecrecy fails unless every adversary has learned its own shares and nothing else.
func (c *campaign) requireSecrecy() {
	c.Helper()
	for name, leakedRank := range c.measureLeakage() {
		require.Zero(c, leakedRank, name)
	}
	require.Positive(c, c.counts["explained vectors"])
	for _, l := range c.views {
		if len(l.links) == 0 {
			learnedRank, _ := c.forms[l.target].measureLeakage(l.combinations)
			require.Equal(c, c.code.GetColumnRank(l.listOwnShares(c.config)), learnedRank, l.name)
		}
	}
}

// getServer returns a server of the batch's placement.
func (c *campaign) getServer(zone, slot int) topology.ServerID {
	return topology.ServerID{Group: c.batch[0].groups[zone], Slot: uint8(slot)}
}
