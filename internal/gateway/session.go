package gateway

import (
	"encoding/xml"
	"net/http"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/clientsettings"
	"github.com/tinmoor/coset/internal/gateway/readpin"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/sts"
	"github.com/tinmoor/coset/internal/httpserver"
)

func (g *Gateway) getSessionToken(r *request) error {
	token, err := auth.IssueToken(r.Context(), g.client)
	if err != nil {
		return err
	}
	r.setHeader("Cache-Control", "no-store")
	return r.writeResult("SessionTokenResult", clientsettings.TokenResult{SessionToken: auth.CopyIdentity(token, r.Header.Get(auth.TokenHeader))})
}

// assumeRole serves a request for STS, which is not signed.
func (g *Gateway) assumeRole(r *request) (err error) {
	r.operation = sts.Operation
	var response *sts.Response
	if response, r.person, err = g.signIn.AssumeRole(r.Context(), r.Request); err != nil {
		return err
	}
	r.accessKey, response.RequestID = response.Result.Credentials.AccessKeyID, r.id
	r.setHeader("Cache-Control", "no-store")
	return r.writeSTSDocument(http.StatusOK, sts.Operation+"Response", response)
}

func (r *request) writeSTSDocument(status int, rootName string, document any) error {
	return r.writeXML(status, rootName, document, xml.Attr{Name: xml.Name{Local: "xmlns"}, Value: sts.Namespace})
}

// startAccess attributes an authorized request to its person. Until stop is called, it resets the request's connection if its
// key pair expires, is revoked or loses a right.
func (g *Gateway) startAccess(r *request) (stop func(), err error) {
	ctx := r.Context()
	if r.person != "" {
		if ctx, err = g.client.WithPerson(ctx, r.person); err != nil {
			return nil, err
		}
		r.Request = r.WithContext(ctx)
	}
	connection, requestID := r.getConnection(), r.id
	return g.keys.WatchPair(r.pair, r.Header.Get(auth.TokenHeader), func(cause error) {
		g.options.Logger.Warn("a running request has lost its access", "request_id", requestID, "error", cause)
		r.cancel()
		httpserver.CloseWithReset(connection)
	}), nil
}

// parseSession sets the session of an authenticated request. A token of another cluster counts as none.
func (g *Gateway) parseSession(r *request) error {
	session, err := auth.ParseToken(r.Header.Get(auth.TokenHeader))
	if session.ID != 0 && session.ClusterID == g.client.GetClusterID() {
		r.session = session
	}
	return err
}

// addKeyHistory lets the request's session read ranges of the version that it commits under conditions. The holder of a presigned
// URL is not the process whose token the URL has. copiedVersion is the version whose exact bytes the request writes, or zero.
func (r *request) addKeyHistory(conditions *coset.Conditions, copiedVersion coset.VersionID) {
	if r.verified.GetPresignTime().IsZero() {
		conditions.WriterSession = r.session.ID
	}
	conditions.KeepsContents = copiedVersion != coset.VersionID{} && copiedVersion == conditions.IfMatch
}

// startRead precedes the lookup of a read in bucket. selectedVersion and etags are the request's version ID and validators.
func (g *Gateway) startRead(r *request, bucket string, selectedVersion coset.VersionID, etags ...string) (*readpin.Read, error) {
	pin := readpin.Pin{
		HasVersionID: selectedVersion != coset.VersionID{} && selectedVersion != coset.NullVersion,
		Region:       r.verified.GetRegion(), Session: r.session, PresignedAt: r.verified.GetPresignTime(),
	}
	for _, etag := range etags {
		pin.Validators = append(pin.Validators, s3id.ParseETag[coset.VersionID](etag))
	}
	return g.readChecker.StartRead(r.Context(), bucket, pin)
}

// offerVersionRegion returns the error that names the current version as a signing region, if the request's region asks for it.
// So does htslib's first request with static keys, if its further ranges would be refused.
func (g *Gateway) offerVersionRegion(r *request) error {
	region, rangeText := r.verified.GetRegion(), r.Header.Get("Range")
	isOpening := r.isFromHtslib() && !strings.HasPrefix(region, readpin.VersionRegion) && (rangeText == "" || strings.HasPrefix(rangeText, "bytes=0-"))
	if r.Method != http.MethodGet || r.query.Has("versionId") || !r.verified.GetPresignTime().IsZero() || region != readpin.VersionRegion && !isOpening {
		return nil
	}
	info, err := g.client.Stat(r.Context(), r.bucket, r.key)
	if err != nil || isOpening && !info.HasPredecessor {
		return r.convertLookupError(err)
	}
	return readpin.NewRegionError(info.Version)
}
