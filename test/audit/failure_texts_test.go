package audit

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// minOpaqueWordLength is that of 32 bits in hexadecimal.
const minOpaqueWordLength = 8

var (
	wordWithDigitPattern = regexp.MustCompile(`[A-Za-z+/]*[0-9][A-Za-z0-9+/]*`)
	// byteListPattern matches bytes as a list of numbers, as escapes, or raw.
	byteListPattern = regexp.MustCompile(`([0-9a-fx]{1,4}[ ,]+){7}[0-9]|\\x[0-9a-f]{2}|[^\n -~]`)
)

// listFailureTexts returns the logs and errors of r, and the failures that repair participants reported to their coordinator.
func (r *recording) listFailureTexts() [][]byte {
	texts := slices.Clone(r.texts)
	for _, m := range r.messages {
		if m.isError {
			texts = append(texts, bytes.TrimLeftFunc(m.header, func(r rune) bool { return r < ' ' }))
		} else if m.isResponse && (m.method == repair.RunEndpoint.Method || m.method == repair.CheckEndpoint.Method) {
			if outcome, err := repair.RunEndpoint.DecodeResponse(m.header); err == nil && outcome.Failure != "" {
				texts = append(texts, []byte(outcome.Failure))
			}
		}
	}
	return texts
}

// findOpaqueText returns an error if one of texts has a value of 32 bits or more other than publicValues. Unlike the scan for
// known symbols and the comparison of two files, it also finds a function of a share under a salt, such as a challenge.
func findOpaqueText(texts [][]byte, publicValues ...string) error {
	for _, text := range texts {
		for _, value := range publicValues {
			text = bytes.ReplaceAll(text, []byte(value), []byte("ID"))
		}
		isLong := func(word []byte) bool { return len(word) >= minOpaqueWordLength }
		if slices.ContainsFunc(wordWithDigitPattern.FindAll(text, -1), isLong) || byteListPattern.Match(text) {
			return fmt.Errorf("a value in the text %.300q may depend on the shares", text)
		}
	}
	return nil
}

// TestFailureTexts runs each kind of job with each kind of damaged share. The coordinator, which is of another share index,
// and the logs must learn only where the job failed.
func TestFailureTexts(t *testing.T) {
	t.Parallel()
	config, recorded := repairtest.NewSmallConfig(5), newRecorder()
	fleet := repairtest.NewFleet(t, config, repairtest.Options{
		Tap:               recorded.recordMessage,
		AdjustParticipant: func(_ topology.ServerID, options *repair.Options) { options.Logger = recorded.newLogger() },
	})
	servers, groupSize := config.ListServers(), config.Shape.GroupSize
	damaged, targets := servers[0], servers[len(servers)-groupSize:]
	var helpers, witnesses []topology.ServerID
	for _, server := range servers[:len(servers)-groupSize] {
		if len(helpers) < config.Dimension && int(server.Slot) < groupSize-1 {
			helpers = append(helpers, server)
		} else {
			witnesses = append(witnesses, server)
		}
	}
	plans := map[string]repair.Plan{
		"local":  {Helpers: servers[:groupSize-1], Targets: servers[groupSize-1 : groupSize]},
		"global": {Helpers: helpers, Witnesses: witnesses, Targets: targets},
		"scrub":  {Helpers: helpers, Witnesses: witnesses, Verifiers: witnesses},
	}
	damages := map[string]func(*repairtest.Segment){
		"wrong fingerprint at its holder": func(s *repairtest.Segment) {
			fleet.CorruptShare(damaged, s)
			fleet.Nodes[damaged].SkipsVerification = false
		},
		"wrong fingerprint that its holder ignores": func(s *repairtest.Segment) { fleet.CorruptShare(damaged, s) },
		"wrong share with valid fingerprints": func(s *repairtest.Segment) {
			repairtest.PlantWrongShare(t, fleet.Nodes[damaged].Store, s.ID, segment.KeyBlockSize)
		},
	}
	var publicValues []string
	for planName, plan := range plans {
		for damageName, damageShare := range damages {
			if plan.IsLocal() && damageName == "wrong share with valid fingerprints" {
				continue // One group cannot detect it.
			}
			t.Run(planName+", "+damageName, func(t *testing.T) {
				plan.Dimension = config.Dimension
				s := fleet.WriteSegment(config.Dimension, segment.KeyBlockSize+segment.BlockSize, slices.Concat(plan.Helpers, plan.Witnesses))
				damageShare(s)
				item := repair.Item{ID: s.ID, ShareLength: s.GetShareLength(), Length: s.GetShareLength()}
				job := repair.NewJob(repairtest.AssignMostLanes(config, plan, repair.RoleOptions{}), []repair.Item{item}, []segment.Descriptor{s.Descriptor})
				require.Error(t, recorded.recordError(repair.Coordinator{Client: fleet.Nodes[targets[0]].Client}.RunJob(t.Context(), job)))
				fleet.WaitUntilIdle()
				// A reply to an aborted job can arrive during the next, so all earlier IDs stay public.
				publicValues = append(publicValues, s.ID.String(), job.Plan.ComputeID().String())
				texts := recorded.takeRecording().listFailureTexts()
				require.Greater(t, len(texts), 1, "no participant reported the failure")
				require.NoError(t, findOpaqueText(texts, publicValues...))
			})
		}
	}
}

func TestControlValueInFailureText(t *testing.T) {
	value := []byte("\x9c\x01secret\xfe\x33\x80\x07")
	for _, format := range []string{"%x", "% x", "%v", "%q", "%s", "%.4x"} {
		require.Error(t, findOpaqueText([][]byte{fmt.Appendf(nil, "share 3 has "+format, value)}), format)
	}
	require.NoError(t, findOpaqueText([][]byte{[]byte("share 3 of segment 0123abcd4567 at g01s02 is wrong at offset 40")}, "0123abcd4567"))
}
