package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/test/faults/history"
)

// runLateRequests delays a client's puts and deletes past their timeout. Each reaches the leader after another client has
// written the key. The history's check rejects one that takes effect then.
func (s *simulation) runLateRequests() {
	w, lab := s.workload, s.NewLab(clustertest.LabOptions{})
	dialer := &clienttest.DelayingDialer{Dial: lab.DialContext}
	sender, err := coset.Open(s.test.Context(), lab.ConfigPath, coset.Options{Timeout: clientTimeout, DialContext: dialer.DialContext})
	require.NoError(s.test, err)
	defer sender.Close()
	for round := range 4 {
		key := fmt.Sprint("late/", w.lastValue.Add(1))
		s.requireWithin(failoverTimeout, func() error { return s.sendLateChange(sender, key, false) })
		for _, leader := range s.listLeader() {
			s.recordStep("delay a change of %s on its way to %s", key, leader)
			address, _ := s.config.GetAddress(leader)
			dialer.SetOutage(address)
		}
		_ = s.sendLateChange(sender, key, round%2 == 1) // The history has the outcome.
		dialer.SetOutage("")
		if round >= 2 {
			s.injectTransientFault()
			s.endTransientFaults()
		}
		s.requireWithin(failoverTimeout, func() error { return w.putObject(0, key, false) })
		if dialer.DeliverBytes() > 0 {
			s.recordCoverage("a request arrived after its timeout")
		}
		s.requireWithin(failoverTimeout, func() error {
			if err := w.readObject(0, key); !errors.Is(err, coset.ErrNotFound) {
				return err
			}
			return nil // The history has the absence.
		})
	}
}

// sendLateChange puts or deletes key through sender, and records that as the change of a further client.
func (s *simulation) sendLateChange(sender *coset.Client, key string, isDelete bool) (err error) {
	event, callTime := history.Event{IsChange: true, Label: "delayable change"}, time.Now()
	if isDelete {
		event.Value, event.Condition = history.Absent, history.IfPresent
		err = sender.Delete(s.test.Context(), clustertest.Bucket, key)
	} else {
		event.Value = history.Value(s.workload.lastValue.Add(1))
		_, err = sender.Put(s.test.Context(), clustertest.Bucket, key, bytes.NewReader(generateContents(event.Value)), coset.PutOptions{})
	}
	s.workload.recordChange(clientCount, key, callTime, event, err)
	return err
}
