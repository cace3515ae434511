package audit

import (
	"bytes"
	"encoding/gob"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// savedMessage and savedRecording are the forms of message and recording in a file, which is a gob stream of savedRecording.
type savedMessage struct {
	Sender, Receiver    topology.ServerID
	Method              transport.Method
	IsResponse, IsError bool
	Header, Body        []byte
}

type savedRecording struct {
	Messages []savedMessage
	Draws    map[topology.ServerID][][]byte
}

// saveRecordings appends each later interval of r to a new file in directory, which remains only if t fails.
// The randomness of a run is not seeded, so a failure cannot be repeated otherwise.
func saveRecordings(t testing.TB, r *recorder, directory string) {
	file, err := os.CreateTemp(directory, "coset-audit-*.gob")
	require.NoError(t, err)
	encoder := gob.NewEncoder(file)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.observeInterval = func(finished *recording) {
		saved := savedRecording{Draws: finished.draws}
		for _, m := range finished.messages {
			saved.Messages = append(saved.Messages, savedMessage{m.sender, m.receiver, m.method, m.isResponse, m.isError, m.header, m.body})
		}
		if err := encoder.Encode(saved); err != nil {
			t.Errorf("save the transcript: %v", err)
		}
	}
	t.Cleanup(func() {
		r.takeRecording()
		require.NoError(t, file.Close())
		if t.Failed() {
			t.Logf("the transcript is in %s", file.Name())
			return
		}
		require.NoError(t, os.Remove(file.Name()))
	})
}

// endedTest reports isFailed, and runs its cleanup on demand.
type endedTest struct {
	testing.TB
	isFailed bool
	cleanup  func()
}

func (e *endedTest) Failed() bool           { return e.isFailed }
func (e *endedTest) Cleanup(cleanup func()) { e.cleanup = cleanup }

func TestOnlyAFailedAuditKeepsItsTranscript(t *testing.T) {
	directory := t.TempDir()
	for _, isFailed := range []bool{false, true} {
		test, r := &endedTest{TB: t, isFailed: isFailed}, newRecorder()
		saveRecordings(test, r, directory)
		r.current.messages = []message{{body: []byte("symbols")}}
		test.cleanup()
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	encoded, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	var saved savedRecording
	decoder := gob.NewDecoder(bytes.NewReader(encoded))
	require.NoError(t, decoder.Decode(&saved))
	require.Equal(t, []savedMessage{{Body: []byte("symbols")}}, saved.Messages)
	require.ErrorIs(t, decoder.Decode(&saved), io.EOF)
}
