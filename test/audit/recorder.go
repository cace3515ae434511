package audit

import (
	"bytes"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// clientID stands for every client at an end of a message.
var clientID = topology.ServerID{Group: topology.MaxGroupCount}

// message is one plaintext request or response.
type message struct {
	sender, receiver    topology.ServerID
	method              transport.Method
	isResponse, isError bool
	header, body        []byte
}

func (m *message) isRepair() bool {
	return m.method&^0xff == transport.RepairMethods || m.method&^0xff == transport.ThrottleMethods
}

// hasSymbols reports whether the body consists of symbols, which the linear forms cover.
func (m *message) hasSymbols() bool {
	return m.isRepair() || m.isWrite() || m.method == shareapi.Read.Method
}

// isWrite reports whether m is a client's range of a share.
func (m *message) isWrite() bool {
	return !m.isResponse && (m.method == shareapi.Write.Method || m.method == shareapi.Append.Method)
}

// decodeWrite returns the descriptor, the offset and the token of a message for which isWrite holds.
func (m *message) decodeWrite() (*shareapi.WriteRequest, error) {
	if m.method == shareapi.Write.Method {
		return shareapi.Write.DecodeRequest(m.header)
	}
	request, err := shareapi.Append.DecodeRequest(m.header)
	if err != nil {
		return nil, err
	}
	return &shareapi.WriteRequest{Descriptor: request.Descriptor, Offset: request.Offset, Token: request.Token}, nil
}

// listAppendedParts returns the parts that clients have sent to the catalog, by their salts.
func (r *recording) listAppendedParts() map[segment.Salt]catalog.AppendedPart {
	parts := map[segment.Salt]catalog.AppendedPart{}
	for _, m := range r.messages {
		if m.method != catalog.MutateEndpoint.Method || m.isResponse {
			continue
		}
		if mutation, err := catalog.MutateEndpoint.DecodeRequest(m.header); err == nil && mutation.ExtendUpload != nil {
			for _, part := range mutation.ExtendUpload.Parts {
				parts[part.Salt] = part
			}
		}
	}
	return parts
}

// recording is everything that the processes sent, drew and wrote during one interval.
type recording struct {
	// messages is in causal order.
	messages []message
	// draws holds the result of each read of a process's entropy source.
	draws      map[topology.ServerID][][]byte
	diskWrites map[topology.ServerID][][]byte
	// texts holds log records, metrics and the errors that a client returned.
	texts [][]byte
}

// recorder observes processes at their transport, entropy source and file system.
type recorder struct {
	mutex   sync.Mutex
	current *recording
	// observeRepairSymbols, if set, is called for each repair message with a body.
	observeRepairSymbols func()
	// observeInterval, if set, gets each finished recording.
	observeInterval func(*recording)
	// changeMessage, if set, may change each message between servers as it arrives.
	changeMessage atomic.Pointer[transport.Tap]
}

func newRecorder() *recorder {
	r := &recorder{}
	r.takeRecording()
	return r
}

// takeRecording ends the current interval and returns it.
func (r *recorder) takeRecording() *recording {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	finished := r.current
	r.current = &recording{draws: map[topology.ServerID][][]byte{}, diskWrites: map[topology.ServerID][][]byte{}}
	r.observeRepairSymbols = nil
	if r.observeInterval != nil {
		r.observeInterval(finished)
	}
	return finished
}

// callAfterSymbols calls action after count further repair messages with a body in the current interval.
func (r *recorder) callAfterSymbols(count int, action func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.observeRepairSymbols = func() {
		if count--; count == 0 {
			action()
		}
	}
}

func (r *recorder) setMessageChange(change transport.Tap) { r.changeMessage.Store(&change) }

func (r *recorder) recordText(text []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.texts = append(r.current.texts, bytes.Clone(text))
}

// recordError records the message of err, if there is one, and returns err.
func (r *recorder) recordError(err error) error {
	if err != nil {
		r.recordText([]byte(err.Error()))
	}
	return err
}

// newLogger returns a logger that records every level.
func (r *recorder) newLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(textWriter{r}, &slog.HandlerOptions{Level: slog.LevelDebug}))
}

type textWriter struct{ *recorder }

func (w textWriter) Write(text []byte) (int, error) {
	w.recordText(text)
	return len(text), nil
}

func getProcessID(peer *identity.Peer) topology.ServerID {
	if peer.IsServer() {
		return peer.Server
	}
	return clientID
}

// recordMessage is the transport.Tap of every server. It records a server's message when it is
// sent, and a client's when it is received.
func (r *recorder) recordMessage(event transport.TapEvent) {
	if !event.IsOutgoing && event.Peer.IsServer() {
		if change := r.changeMessage.Load(); change != nil {
			(*change)(event)
		}
		return
	}
	m := message{getProcessID(event.Self), getProcessID(event.Peer), event.Method, event.IsResponse, event.IsError, bytes.Clone(event.Header), bytes.Clone(event.Body)}
	if !event.IsOutgoing {
		m.sender, m.receiver = m.receiver, m.sender
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.messages = append(r.current.messages, m)
	if r.observeRepairSymbols != nil && m.isRepair() && len(m.body) > 0 {
		r.observeRepairSymbols()
	}
}

// recordingSource is an entropy source that records its output. It also serves as an io.Reader.
type recordingSource struct {
	recorder *recorder
	process  topology.ServerID
	source   entropy.Source
}

func (s recordingSource) Fill(p []byte) error {
	if err := s.source.Fill(p); err != nil {
		return err
	}
	s.recorder.mutex.Lock()
	defer s.recorder.mutex.Unlock()
	s.recorder.current.draws[s.process] = append(s.recorder.current.draws[s.process], bytes.Clone(p))
	return nil
}

func (s recordingSource) Read(p []byte) (int, error) {
	if err := s.Fill(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// recordingFS records every write to a server's files.
type recordingFS struct {
	vfs.FS
	recorder *recorder
	server   topology.ServerID
}

func (fs recordingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.Create(name, category))
}

func (fs recordingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs recordingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs recordingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return recordingFile{file, fs}, nil
}

func (fs recordingFS) recordWrite(p []byte) {
	fs.recorder.mutex.Lock()
	defer fs.recorder.mutex.Unlock()
	fs.recorder.current.diskWrites[fs.server] = append(fs.recorder.current.diskWrites[fs.server], bytes.Clone(p))
}

type recordingFile struct {
	vfs.File
	fs recordingFS
}

func (f recordingFile) Write(p []byte) (int, error) {
	f.fs.recordWrite(p)
	return f.File.Write(p)
}

func (f recordingFile) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.recordWrite(p)
	return f.File.WriteAt(p, offset)
}
