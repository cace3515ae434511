package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/test/faults/history"
)

// headerSize is the size of the write's history.Value, with which every object starts.
const headerSize = 8

// getContentSize returns the size of a write. One in 16 has many rows.
func getContentSize(value history.Value) int {
	size := int(value) * 7919 % 50_000
	if value%16 == 0 {
		size += 200_000 << (value / 16 % 4)
	}
	// The size modulo 1,000 is the value's, so that a listing identifies the write.
	return size + 2000 - size%1000 + int(value)%1000
}

func generateContents(value history.Value) []byte {
	data := clienttest.GenerateData(fmt.Sprint(value), getContentSize(value)-headerSize)
	return append(binary.BigEndian.AppendUint64(nil, uint64(value)), data...)
}

// findValue returns the write that has size. Another size gives a value that no write has, which the check of the history reports.
func (w *workload) findValue(size int64) history.Value {
	value := history.Value(size % 1000)
	for int64(value) <= w.lastValue.Load() && int64(getContentSize(value)) != size {
		value += 1000
	}
	return value
}

// putObject writes one value in five as a multipart upload.
func (w *workload) putObject(clientIndex int, key string, requiresAbsence bool) (err error) {
	event := history.Event{IsChange: true, Value: history.Value(w.lastValue.Add(1)), Label: "put"}
	if requiresAbsence {
		event.Condition, event.Expected = history.IfEqual, history.Absent
	}
	client, callTime, contents := w.clients[clientIndex], time.Now(), generateContents(event.Value)
	ctx, conditions := context.Background(), coset.Conditions{IfNoneMatch: requiresAbsence}
	if event.Value%5 != 0 {
		_, err = client.Put(ctx, clustertest.Bucket, key, bytes.NewReader(contents), coset.PutOptions{Conditions: conditions})
	} else if upload, parts, partErr := putParts(client, key, contents); partErr != nil {
		w.checkRefusal("part", key, partErr, errcode.OutcomeUnknown)
		return partErr
	} else {
		event.Label = "multipart put"
		_, err = client.CompleteUpload(ctx, upload, parts, coset.CompleteOptions{Conditions: conditions})
	}
	w.recordChange(clientIndex, key, callTime, event, err)
	return err
}

func putParts(client *coset.Client, key string, contents []byte) (upload coset.Upload, parts []coset.PartInfo, err error) {
	if upload, err = client.CreateUpload(context.Background(), clustertest.Bucket, key, nil); err != nil {
		return upload, nil, err
	}
	for data := range slices.Chunk(contents, len(contents)*2/3) {
		part, err := client.PutPart(context.Background(), upload, len(parts)+1, bytes.NewReader(data), coset.PartOptions{})
		if err != nil {
			return upload, nil, err
		}
		parts = append(parts, part)
	}
	return upload, parts, nil
}

func (w *workload) deleteObject(clientIndex int, key string) (isAcknowledged bool) {
	event, callTime := history.Event{IsChange: true, Value: history.Absent, Condition: history.IfPresent, Label: "delete"}, time.Now()
	err := w.clients[clientIndex].Delete(context.Background(), clustertest.Bucket, key)
	w.recordChange(clientIndex, key, callTime, event, err)
	return err == nil
}

// rewriteObject records nothing, because a rewrite must not change what any read returns.
func (w *workload) rewriteObject(clientIndex int, key string) {
	_, isRewritten, err := w.clients[clientIndex].Rewrite(context.Background(), clustertest.Bucket, key, coset.RewriteOptions{})
	if err != nil {
		w.checkRefusal("rewrite", key, err, errcode.OutcomeUnknown, errcode.NotFound, errcode.Precondition)
	} else if isRewritten {
		w.simulation.recordCoverage("rewrite")
	}
}

func (w *workload) recordChange(clientIndex int, key string, callTime time.Time, event history.Event, err error) {
	switch errcode.GetCode(err) {
	case errcode.OK:
	case errcode.Precondition, errcode.NotFound:
		event.Outcome = history.Mismatched
	case errcode.OutcomeUnknown:
		event.Outcome = history.Unknown
	default:
		w.checkRefusal(event.Label, key, err)
		return
	}
	w.recordEvent(clientIndex, key, callTime, event)
}

func (w *workload) recordEvent(clientIndex int, key string, callTime time.Time, event history.Event) {
	w.simulation.logger.Info("operation", "client", clientIndex, "key", key, "duration", time.Since(callTime), "event", event)
	w.operationCount.Add(1)
	w.history.Record(key, clientIndex, callTime, event)
}

// recordRead records a read that has returned value, or that has failed with err.
func (w *workload) recordRead(clientIndex int, label, key string, callTime time.Time, value history.Value, err error) {
	if errors.Is(err, coset.ErrNotFound) {
		value = history.Absent
	} else if err != nil {
		w.checkRefusal(label, key, err)
		return
	}
	w.recordEvent(clientIndex, key, callTime, history.Event{Value: value, Label: label})
}

// readObject verifies every byte that arrives, also those before an error.
func (w *workload) readObject(clientIndex int, key string) error {
	value, callTime := history.Absent, time.Now()
	data, err := clienttest.ReadData(context.Background(), w.clients[clientIndex], key)
	if len(data) >= headerSize {
		value = history.Value(binary.BigEndian.Uint64(data))
	}
	if err == nil || len(data) >= headerSize {
		isWritten := value > 0 && int64(value) <= w.lastValue.Load()
		if !isWritten || !bytes.HasPrefix(generateContents(value), data) || err == nil && len(data) != getContentSize(value) {
			w.simulation.reportViolation(safety, "a get of %s returned %d bytes that no client wrote", key, len(data))
		}
	}
	w.recordRead(clientIndex, "get", key, callTime, value, err)
	return err
}

// readRange reads a random range of the current version.
func (w *workload) readRange(clientIndex int, key string, random *rand.Rand) {
	callTime := time.Now()
	object, err := w.clients[clientIndex].OpenObject(context.Background(), clustertest.Bucket, key)
	if err != nil {
		w.recordRead(clientIndex, "range", key, callTime, history.Absent, err)
		return
	}
	defer object.Close()
	value := w.findValue(object.GetInfo().Size)
	w.recordRead(clientIndex, "range", key, callTime, value, nil)
	contents := generateContents(value)
	offset := random.IntN(len(contents))
	expected := contents[offset : offset+1+random.IntN(len(contents)-offset)]
	data, err := io.ReadAll(io.NewSectionReader(object, int64(offset), int64(len(expected))))
	if !bytes.HasPrefix(expected, data) || err == nil && len(data) != len(expected) {
		w.simulation.reportViolation(safety, "a read of %s at offset %d returned %d bytes that no client wrote", key, offset, len(data))
	} else if err != nil {
		w.checkRefusal("range", key, err)
	}
}

// statObject needs no share, so it also completes on a side of a partition that has few servers.
func (w *workload) statObject(client *coset.Client, clientIndex int, key string) {
	callTime := time.Now()
	info, err := client.Stat(context.Background(), clustertest.Bucket, key)
	w.recordRead(clientIndex, "stat", key, callTime, w.findValue(info.Size), err)
}

// statWithNewClient is statObject for a process that knows only the signed configuration.
func (w *workload) statWithNewClient(clientIndex int, key string) {
	lab := w.labs[clientIndex]
	client, err := coset.Open(context.Background(), lab.ConfigPath, coset.Options{Timeout: clientTimeout, DialContext: lab.DialContext})
	if err != nil {
		w.checkRefusal("open", key, err)
		return
	}
	defer client.Close()
	w.statObject(client, clientIndex, key)
}

// listObject reads key through a listing, which takes another path through the catalog than a lookup.
func (w *workload) listObject(clientIndex int, key string) {
	value, callTime := history.Absent, time.Now()
	for object, err := range w.clients[clientIndex].ListAll(context.Background(), clustertest.Bucket, key) {
		if err != nil {
			w.checkRefusal("list", key, err)
			return
		}
		if object.Key == key {
			value = w.findValue(object.Size)
		}
	}
	w.recordRead(clientIndex, "list", key, callTime, value, nil)
}

// checkRefusal reports an error that neither the faults nor otherCodes explain. A liar may deny service with any error.
func (w *workload) checkRefusal(label, key string, err error, otherCodes ...errcode.Code) {
	w.simulation.logger.Info("refusal", "operation", label, "key", key, "error", err)
	expectedCodes := append(otherCodes, errcode.Unavailable, errcode.VersionExpired, errcode.Overloaded, errcode.NoSpace)
	if !slices.Contains(expectedCodes, errcode.GetCode(err)) && !w.simulation.hasLiars() {
		w.simulation.reportViolation(safety, "a %s of %s failed with the wrong kind of error: %v", label, key, err)
	}
}
