package gateway

import (
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// A range without a validator may continue a read of any earlier version. So it is served only if its client has opened
// the current version and has no unfinished read of another, or if the key had no other version within the retention.

var errVersionChanged = s3error.PreconditionFailed.Errorf("The key was overwritten recently, and this range may continue a read of its " +
	"earlier contents. Start the transfer again with a HEAD, or send the ETag in If-Match.")

// readKind says what a request shows about the version that its client expects.
type readKind int

const (
	// openingRead gives the client the version's size: a HEAD, a listing, or a GET of the whole object.
	openingRead readKind = iota
	// validatedRange names its version by ETag or version ID.
	validatedRange
	unvalidatedRange
)

// objectRead is one request's access to a version.
type objectRead struct {
	kind readKind
	info coset.ObjectInfo
	// selectedVersion is zero unless the request names a version ID.
	selectedVersion coset.VersionID
	bytes           byteRange
	// isSuffix is set for a range of the form bytes=-LENGTH, with which no client resumes a download.
	isSuffix bool
}

// isVersionNamed reports whether selectedVersion or one of etags can select no other version than that of info.
func isVersionNamed(info coset.ObjectInfo, selectedVersion coset.VersionID, etags ...string) bool {
	for _, etag := range etags {
		if parseETag[coset.VersionID](etag) == info.Version {
			return true
		}
	}
	return selectedVersion != coset.VersionID{} && selectedVersion != coset.NullVersion
}

// getReadKind classifies a GET or HEAD that selects selected of info.
func (r *request) getReadKind(info coset.ObjectInfo, selected selection) readKind {
	rangeText, ifRange := r.Header.Get("Range"), r.Header.Get("If-Range")
	switch {
	case r.Method == http.MethodHead, !selected.isPartial && !r.query.Has("partNumber"), rangeText == "bytes=0-":
		return openingRead
	case r.isFromHtslib() && strings.HasPrefix(rangeText, "bytes=0-"):
		// htslib 1.23 opens a file with a closed range.
		return openingRead
	case isVersionNamed(info, r.version, r.Header.Get("If-Match"), ifRange):
		return validatedRange
	default:
		return unvalidatedRange
	}
}

// processConnections stands for all connections of one Arrow process on the gateway's machine. Its Conn is nil.
type processConnections struct {
	net.Conn
	processID int
}

func (g *Gateway) getDownloadClient(r *request) downloadClient {
	client, connection := downloadClient{signerKey: r.getSigner(), program: r.getProgram(), connection: r.getConnection()}, r.getProbingConn()
	if client.program != arrowProgram {
		return client
	}
	if connection.arrowProcessID == nil {
		connection.arrowProcessID = new(findArrowProcess(client.connection, int(g.lastArrowProcessID.Load())))
	}
	if client.processID = *connection.arrowProcessID; client.processID != 0 {
		client.socket, client.connection = client.connection, processConnections{processID: client.processID}
		g.lastArrowProcessID.Store(int64(client.processID))
	}
	return client
}

func (r *request) getProgram() string {
	program, _, _ := strings.Cut(r.UserAgent(), "/")
	return program[:min(len(program), maxProgramNameLength)]
}

// guardRead returns errVersionChanged if read may join two versions. Otherwise the caller must call finish with the number of bytes sent.
func (g *Gateway) guardRead(r *request, read objectRead) (finish func(sentBytes int64), err error) {
	client, retention := g.getDownloadClient(r), g.client.GetRetention()
	if read.kind == unvalidatedRange {
		switch g.downloads.findEvidence(client, read, retention) {
		case readsOtherVersion:
			return nil, errVersionChanged
		case noEvidence:
			if isReplaced, err := g.client.HasRecentReplacement(r.Context(), read.info); err != nil {
				return nil, err
			} else if isReplaced {
				return nil, errVersionChanged
			}
		case readsThisVersion:
		}
	}
	return g.downloads.startRequest(client, read, retention), nil
}

// recordClientWrite lets a process read a key that it has opened before and now overwrites. An SDK draws each request's
// connection from a pool, so a write on any connection that existed during a read is taken to come from the reader.
func (g *Gateway) recordClientWrite(r *request) {
	g.downloads.recordOverwrite(g.getDownloadClient(r), coset.ObjectInfo{Bucket: r.bucket, Key: r.key}, r.Context().Value(acceptTimeKey{}).(time.Time))
}
