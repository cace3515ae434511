package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func TestHelperRejectsForgedPlan(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{})
		config := fleet.Config
		written := fleet.WriteSegment(config.Dimension, shareLength, config.ListServers())
		changeItem := func(job *repair.Job, change func(*repair.Item)) {
			change(&job.Items[0])
			*job = *repair.NewJob(job.Plan, job.Items, job.Descriptors)
		}
		useLocalPlan := func(job *repair.Job) { *job = *newWholeShareJob(newLocalPlan(config), written) }
		useDealers := func(dealers ...topology.ServerID) func(*repair.Job) {
			return func(job *repair.Job) { job.Plan.Dealers = dealers }
		}
		getOtherSlot := func(server topology.ServerID) topology.ServerID {
			return getServer(int(server.Group), int(server.Slot+1)%5)
		}
		useRelays := func(relays ...topology.ServerID) func(*repair.Job) {
			return func(job *repair.Job) { job.Plan.Relays = relays }
		}
		for _, test := range []struct {
			name, expected string
			forge          func(*repair.Job)
		}{
			{"too few dealers", "1 dealers", func(j *repair.Job) { j.Plan.Dealers = j.Plan.Dealers[:config.RandomCount-1] }},
			{"repeated dealer", "is repeated", func(j *repair.Job) { j.Plan.Dealers[1] = j.Plan.Dealers[0] }},
			{"two dealers in one group", "can expose", useDealers(getServer(19, 0), getServer(19, 4))},
			{"dealer in the group of a collector", "can expose", func(j *repair.Job) { j.Plan.Dealers[0] = getOtherSlot(j.Plan.Collectors[3]) }},
			{"collectors in the target group", "can expose", func(j *repair.Job) { copy(j.Plan.Collectors, j.Plan.Targets[:2]) }},
			{"collectors in the target group and a helping one", "can expose", func(j *repair.Job) {
				j.Plan.Collectors[0], j.Plan.Collectors[1] = j.Plan.Processors[0], j.Plan.Targets[0]
			}},
			{"dealer that is a collector", "two words", func(j *repair.Job) { j.Plan.Dealers[0] = j.Plan.Collectors[0] }},
			{"dealer that is a processing node", "two words", func(j *repair.Job) { j.Plan.Dealers[0] = j.Plan.Processors[7] }},
			{"collector of two lanes", "two words", func(j *repair.Job) { j.Plan.Collectors[0] = j.Plan.Collectors[1] }},
			{"processing node of two lanes", "two words", func(j *repair.Job) { j.Plan.Processors[0] = j.Plan.Processors[1] }},
			{"processing node that collects another lane", "two words", func(j *repair.Job) { j.Plan.Collectors[0] = j.Plan.Processors[1] }},
			{"no collector", "0 lanes", func(j *repair.Job) { j.Plan.Collectors = nil }},
			{"forwarded lanes", "forwarded", func(j *repair.Job) { j.Plan.IsForwarded = true }},
			{"more lanes than slots", "6 lanes", func(j *repair.Job) { j.Plan.Collectors = append(j.Plan.Collectors, getServer(0, 0)) }},
			{"lanes without data", "5 lanes for 0", func(j *repair.Job) {
				j.Plan.Dealers = nil
				changeItem(j, func(i *repair.Item) { i.Length = segment.KeyBlockSize })
			}},
			{"collector in a check", "at least one target", func(j *repair.Job) { j.Plan.Witnesses, j.Plan.Targets, j.Plan.Processors = j.Plan.Targets, nil, nil }},
			{"check with too few dealers", "can expose all", func(j *repair.Job) {
				j.Plan.Witnesses, j.Plan.Targets, j.Plan.Processors, j.Plan.Collectors = j.Plan.Targets, nil, nil, nil
			}},
			{"unknown collector", "not in configuration", func(j *repair.Job) { j.Plan.Collectors[0] = getServer(20, 0) }},
			{"unknown processing node", "not in configuration", func(j *repair.Job) { j.Plan.Processors[0].Slot = 5 }},
			{"unknown dealer", "not in configuration", func(j *repair.Job) { j.Plan.Dealers[0] = getServer(20, 0) }},
			{"relay of the coordinator's choice", "not the relay", useRelays(getServer(11, 1))},
			{"repeated relay", "is repeated", useRelays(getServer(6, 1), getServer(6, 1))},
			{"relay of no member", "not the relay", useRelays(getServer(1, 0))},
			{"unknown relay", "not the relay", useRelays(getServer(20, 0))},
			{"local relay", "is local", func(j *repair.Job) { useLocalPlan(j); useRelays(getServer(5, 1))(j) }},
			{"repeated helper", "both have share index", func(j *repair.Job) { j.Plan.Helpers = append(j.Plan.Helpers, j.Plan.Helpers[0]) }},
			{"helper index in two groups", "both have share index", func(j *repair.Job) { j.Plan.Helpers = append(j.Plan.Helpers, getServer(6, 1)) }},
			{"target with a helper's index", "both have share index", func(j *repair.Job) { j.Plan.Targets[0] = getServer(6, 1) }},
			{"unknown target", "not in configuration", func(j *repair.Job) { j.Plan.Targets[0] = getServer(0, 5) }},
			{"no other member", "there are none", func(j *repair.Job) { j.Plan.Targets = nil }},
			{"witness that is a helper", "is repeated", func(j *repair.Job) { j.Plan.Witnesses = j.Plan.Helpers[:1] }},
			{"unknown witness", "not in configuration", func(j *repair.Job) { j.Plan.Witnesses = []topology.ServerID{getServer(20, 0)} }},
			{"dealers behind the trunks of witnesses", "can expose", func(j *repair.Job) {
				j.Plan.Witnesses = []topology.ServerID{getOtherSlot(j.Plan.Dealers[0]), getOtherSlot(j.Plan.Collectors[0])}
			}},
			{"witness that the helpers do not determine", "do not determine", func(j *repair.Job) {
				useLocalPlan(j)
				j.Plan.Witnesses = []topology.ServerID{getServer(1, 0)}
			}},
			{"verifier in a plan with targets", "verifier", func(j *repair.Job) { j.Plan.Verifiers = j.Plan.Helpers[:1] }},
			{"local collector", "cannot check", func(j *repair.Job) { useLocalPlan(j); j.Plan.Collectors = j.Plan.Targets }},
			{"local job with too few dealers", "1 dealers", func(j *repair.Job) { useLocalPlan(j); j.Plan.Dealers = j.Plan.Dealers[:1] }},
			{"local dealers behind one trunk", "can expose", func(j *repair.Job) { useLocalPlan(j); useDealers(getServer(5, 0), getServer(5, 1))(j) }},
			{"local dealer that is a processing node", "two words", func(j *repair.Job) { useLocalPlan(j); j.Plan.Dealers[0] = j.Plan.Processors[1] }},
			{"local processing node in another group", "one helping group", func(j *repair.Job) { useLocalPlan(j); j.Plan.Processors[1] = getServer(19, 0) }},
			{"local job without processing nodes", "0 lanes", func(j *repair.Job) { useLocalPlan(j); j.Plan.Processors = nil }},
			{"local job without a slot", "do not determine", func(j *repair.Job) { useLocalPlan(j); j.Plan.Helpers = j.Plan.Helpers[:3] }},
			{"local job with another group's slot", "0 lanes", func(j *repair.Job) { useLocalPlan(j); j.Plan.Helpers[1] = getServer(5, 2) }},
			{"local replacement", "cannot check", func(j *repair.Job) { useLocalPlan(j); j.Plan.IsReplacement = true }},
			{"too few helpers", "do not determine", func(j *repair.Job) { j.Plan.Helpers = j.Plan.Helpers[:config.Dimension-1] }},
			{"dependent helpers", "independent helpers", func(j *repair.Job) { j.Plan.Helpers = append(j.Plan.Helpers, getServer(1, 0)) }},
			{"processing node outside its group", "one helping group", func(j *repair.Job) { j.Plan.Processors[2] = getServer(0, 0) }},
			{"processing nodes in a group that does not help", "one helping group", func(j *repair.Job) { copy(j.Plan.Processors, j.Plan.Targets) }},
			{"two processing nodes of a lane in a group", "only ones", func(j *repair.Job) { copy(j.Plan.Processors[5:10], j.Plan.Processors) }},
			{"group without a processing node", "19 processing nodes", func(j *repair.Job) { j.Plan.Processors = j.Plan.Processors[1:] }},
			{"dimension outside the configuration", "signed configuration", func(j *repair.Job) { j.Plan.Dimension = 3 }},
			{"dimension below the share's", "has dimension 14", func(j *repair.Job) {
				*j = *newWholeShareJob(reduceDimension(config, j.Plan, config.ListDimensions()[1]), written)
			}},
			{"key block under the data pad", "key bytes", func(j *repair.Job) { j.Plan.DataBytes += j.Plan.KeyBytes; j.Plan.KeyBytes = 0 }},
			{"negative length", "key bytes", func(j *repair.Job) { j.Plan.DataBytes = -8 }},
			{"oversized job", "key bytes", func(j *repair.Job) { j.Plan.DataBytes = repair.MaxJobBytes }},
			{"items of another plan", "their hash", func(j *repair.Job) { j.Items[0].ID[0]++ }},
			{"range inside the key block", "whole blocks", func(j *repair.Job) { changeItem(j, func(i *repair.Item) { i.Offset, i.Length = 8, i.Length-8 }) }},
			{"range past the share", "whole blocks", func(j *repair.Job) { changeItem(j, func(i *repair.Item) { i.Offset = segment.KeyBlockSize }) }},
			{"other share length", "and length", func(j *repair.Job) { changeItem(j, func(i *repair.Item) { i.ShareLength += 8; i.Length += 8 }) }},
		} {
			job := newWholeShareJob(newGlobalPlan(config), written)
			test.forge(job)
			_, err := repair.PrepareEndpoint.Call(t.Context(), fleet.Nodes[getServer(0, 0)].Client, job.Plan.Helpers[0], job)
			require.ErrorIs(t, err, errcode.ErrInvalid, test.name)
			require.ErrorContains(t, err, test.expected, test.name)
		}
	})
}

func TestTargetRejectsForeignDescriptor(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan := newLocalPlan(fleet.Config)
		job := newWholeShareJob(plan, fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers))
		job.Descriptors[0].Bucket = "other"
		require.Equal(t, plan.Targets[0], requireFailure(t, fleet, job, errcode.ErrInvalid))
	})
}

func TestMailboxAcceptsOneExactMessage(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan := newGlobalPlan(fleet.Config)
		job := newWholeShareJob(plan, fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers))
		coordinator, target, collector := fleet.Nodes[getServer(1, 0)].Client, plan.Targets[0], fleet.Nodes[plan.Collectors[0]].Client
		laneBytes := segment.KeyBlockSize + (job.Plan.DataBytes/8+len(plan.Collectors)-1)/len(plan.Collectors)*8
		_, err := repair.PrepareEndpoint.Call(t.Context(), coordinator, target, job)
		require.NoError(t, err)
		_, err = repair.PrepareEndpoint.Call(t.Context(), coordinator, target, job)
		require.ErrorIs(t, err, errcode.ErrExists)

		deliver := func(client *transport.Client, delivery repair.Delivery, length int) error {
			_, err := client.Call(t.Context(), target, repair.DeliverEndpoint.NewMessage(&delivery, make([]byte, length)))
			return err
		}
		id := job.Plan.ComputeID()
		aggregate := repair.Delivery{Job: id, Kind: repair.KindAggregate}
		require.ErrorIs(t, deliver(collector, repair.Delivery{Kind: repair.KindAggregate}, laneBytes), errcode.ErrNotFound)
		require.ErrorIs(t, deliver(collector, repair.Delivery{Job: id, Kind: 99}, laneBytes), errcode.ErrInvalid)
		require.ErrorIs(t, deliver(collector, repair.Delivery{Job: id, Kind: repair.KindBlindedShare}, laneBytes), errcode.ErrInvalid)
		require.ErrorIs(t, deliver(collector, aggregate, laneBytes-8), errcode.ErrInvalid)
		require.ErrorIs(t, deliver(coordinator, aggregate, laneBytes), errcode.ErrInvalid)
		require.NoError(t, deliver(collector, aggregate, laneBytes))
		require.ErrorIs(t, deliver(collector, aggregate, laneBytes), errcode.ErrInvalid)

		reference, run := &repair.JobReference{Job: id}, &repair.RunRequest{Job: id}
		_, err = repair.RunEndpoint.Call(t.Context(), collector, target, run)
		require.ErrorIs(t, err, errcode.ErrPermission)
		_, err = repair.AbortEndpoint.Call(t.Context(), coordinator, target, reference)
		require.NoError(t, err)
		_, err = repair.RunEndpoint.Call(t.Context(), coordinator, target, run)
		require.ErrorIs(t, err, errcode.ErrNotFound)
	})
}

func TestClientCannotRunJob(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan := newLocalPlan(fleet.Config)
		job := newWholeShareJob(plan, fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers))
		client := fleet.Network.NewClient(transport.ClientOptions{Credentials: fleet.Identity.NewAdministratorCredentials()})
		require.ErrorIs(t, repair.Coordinator{Client: client}.RunJob(t.Context(), job), errcode.ErrPermission)
	})
}
