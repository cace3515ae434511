package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3lock"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

const maxDeleteCount = 1000

// deleteTarget is a key to delete, with the optional conditions on its current version.
type deleteTarget struct {
	Key              string
	VersionID        string `xml:"VersionId"`
	ETag             string
	Size             string
	LastModifiedTime string
}

type deleteDocument struct {
	XMLName xml.Name       `xml:"Delete"`
	Objects []deleteTarget `xml:"Object"`
	Quiet   bool
}

type deleteOutcome struct {
	Key                   s3xml.Text
	VersionID             string `xml:"VersionId,omitempty"`
	DeleteMarker          bool   `xml:",omitempty"`
	DeleteMarkerVersionID string `xml:"DeleteMarkerVersionId,omitempty"`
	Code                  string `xml:",omitempty"`
	Message               string `xml:",omitempty"`
}

func (g *Gateway) deleteObject(r *request) error {
	results, err := g.deleteTargets(r, []deleteTarget{{
		Key:              r.key,
		VersionID:        r.query.Get("versionId"),
		ETag:             r.Header.Get("If-Match"),
		Size:             r.Header.Get("X-Amz-If-Match-Size"),
		LastModifiedTime: r.Header.Get("X-Amz-If-Match-Last-Modified-Time"),
	}})
	if err != nil {
		return err
	}
	if results[0].Err != nil {
		return results[0].Err
	}
	if r.setVersionID(results[0].Info); results[0].Info.DeleteMarker {
		r.setHeader(deleteMarkerHeader, "true")
	}
	r.writeStatus(http.StatusNoContent)
	return nil
}

func parseDeleteDocument(body []byte) (document deleteDocument, err error) {
	if err := s3xml.Parse(body, &document); err != nil {
		return document, err
	}
	if len(document.Objects) == 0 || len(document.Objects) > maxDeleteCount {
		return document, s3error.MalformedXML.Errorf("The request lists %d objects; it must list 1 to %d.", len(document.Objects), maxDeleteCount)
	}
	for _, target := range document.Objects {
		if target.Key == "" || len(target.Key) > coset.MaxKeyLength {
			return document, s3error.MalformedXML.Errorf("Every object needs a key of 1 to %d bytes.", coset.MaxKeyLength)
		}
	}
	return document, nil
}

func (g *Gateway) deleteObjects(r *request) error {
	body, err := r.readDocument(r.Header)
	if err != nil {
		return err
	}
	document, err := parseDeleteDocument(body)
	if err != nil {
		return err
	}
	// If the gateway is killed from here on, any of the keys may have been deleted.
	for _, target := range document.Objects {
		r.deletedKeys = append(r.deletedKeys, target.Key)
	}
	g.accessLog.RecordStart(r.Context(), r.getAccessRecord())
	r.deletedKeys = nil
	results, err := g.deleteTargets(r, document.Objects)
	if err != nil {
		return err
	}
	var response struct{ Deleted, Error []deleteOutcome }
	for i, target := range document.Objects {
		outcome := deleteOutcome{Key: s3xml.Text(target.Key), VersionID: target.VersionID}
		if info := results[i].Info; info.DeleteMarker {
			outcome.DeleteMarker, outcome.DeleteMarkerVersionID = true, s3id.FormatVersionID(info)
		}
		if results[i].Err != nil {
			s3Error := convertError(results[i].Err)
			outcome.Code, outcome.Message = s3Error.Code.Name, s3Error.Message
			response.Error = append(response.Error, outcome)
			continue
		}
		r.deletedKeys = append(r.deletedKeys, target.Key)
		if !document.Quiet {
			response.Deleted = append(response.Deleted, outcome)
		}
	}
	return r.writeResult("DeleteResult", response)
}

// deleteTargets deletes the targets in one catalog request and returns a result for each. An absent key counts as deleted.
func (g *Gateway) deleteTargets(r *request, targets []deleteTarget) ([]coset.DeleteResult, error) {
	results := make([]coset.DeleteResult, len(targets))
	getBucket := sync.OnceValues(func() (coset.BucketInfo, error) { return g.client.StatBucket(r.Context(), r.bucket) })
	var deletions []coset.Deletion
	var targetIndexes []int
	for i, target := range targets {
		var deletion coset.Deletion
		if deletion, results[i].Err = g.resolveDeletion(r, target, getBucket); results[i].Err == nil {
			deletions, targetIndexes = append(deletions, deletion), append(targetIndexes, i)
		}
	}
	if len(deletions) > 0 {
		deletionResults, err := g.client.DeleteVersions(r.Context(), r.bucket, deletions)
		if err != nil {
			return nil, err
		}
		for i, result := range deletionResults {
			results[targetIndexes[i]] = result
		}
	}
	for i, result := range results {
		if errors.Is(result.Err, coset.ErrNotFound) {
			results[i].Err = nil
		} else if errors.Is(result.Err, coset.ErrInvalid) {
			results[i].Err = s3error.InvalidRequest.Errorf("%v", result.Err)
		}
	}
	return results, nil
}

// authorizeDeletion returns the version that target destroys, or zero for a plain delete. The catalog sees only the gateway's
// certificate, so this applies its rule for the admin grant to the key pair.
func (r *request) authorizeDeletion(target deleteTarget, getBucket func() (coset.BucketInfo, error)) (coset.VersionID, error) {
	if err := r.pair.RequireAction(auth.Delete, r.bucket, target.Key); err != nil {
		return coset.VersionID{}, err
	}
	version, err := s3id.ParseVersionID(target.VersionID)
	adminErr := r.pair.RequireAction(auth.Admin, r.bucket, target.Key)
	if err != nil || adminErr == nil {
		return version, err
	}
	bucket, err := getBucket()
	// Clients also name the only version of a key in a bucket without versioning, which needs no more than a plain delete.
	isPlain := target.VersionID == "" || version == coset.NullVersion && bucket.Versioning == coset.Unversioned
	if err == nil && (bucket.WriteOnce || !isPlain) {
		err = adminErr
	}
	return coset.VersionID{}, err
}

// resolveDeletion evaluates the conditions of target and returns a deletion of the version for which they hold.
func (g *Gateway) resolveDeletion(r *request, target deleteTarget, getBucket func() (coset.BucketInfo, error)) (coset.Deletion, error) {
	version, err := r.authorizeDeletion(target, getBucket)
	deletion := coset.Deletion{Key: target.Key, Version: version, MarkAbsentKey: target.ETag == "", MayEndMove: r.mayBeMoving()}
	deletion.BypassGovernance = s3lock.BypassesGovernance(r.Header)
	if err != nil || (target.ETag == "" || target.ETag == "*") && target.Size == "" && target.LastModifiedTime == "" {
		return deletion, err
	}
	info, err := g.statForCondition(r, target.Key, version)
	if _, isMarker := coset.GetDeleteMarker(err); isMarker {
		return deletion, errPreconditionFailed
	} else if err != nil {
		return deletion, err
	}
	isDateAmbiguous := info.HasAmbiguousDate && !isVersionNamed(info, version, target.ETag)
	if target.ETag != "" && !matchesETagList(target.ETag, info.Version) ||
		target.Size != "" && target.Size != strconv.FormatInt(info.Size, 10) ||
		target.LastModifiedTime != "" && (isDateAmbiguous || !matchesTime(target.LastModifiedTime, getLastModified(info))) {
		return deletion, errPreconditionFailed
	}
	deletion.IfMatch = info.Version
	return deletion, nil
}

// matchesTime reports whether text, an HTTP date or an RFC 3339 time, is in the same second as value.
func matchesTime(text string, value time.Time) bool {
	parsed, err := http.ParseTime(text)
	if err != nil {
		parsed, err = time.Parse(time.RFC3339, text)
	}
	return err == nil && parsed.Unix() == value.Unix()
}

// A tool moves a key onto itself with a copy and a delete. Those equal an update of the metadata and a deliberate delete, as a mount
// sends them, so only the User-Agent tells them apart. The catalog marks such a tool's copy, and refuses its next delete at any gateway.

const awsProgram = "aws-cli"

// movingPrograms have a move command that does not compare source and destination. s5cmd sends the name of the AWS SDK for Go 1.
var movingPrograms = []string{"aws-sdk-go"}

var awsCommandPattern = regexp.MustCompile(`command[/#](\S+)`)

// mayBeMoving reports whether r may belong to a move of a key onto itself. Some versions of the AWS CLI name their command.
func (r *request) mayBeMoving() bool {
	if r.getProgram() == awsProgram {
		match := awsCommandPattern.FindStringSubmatch(r.UserAgent())
		return match == nil || match[1] == "s3.mv"
	}
	return slices.Contains(movingPrograms, r.getProgram()) || r.isFromS3cmd()
}

// checkMoveKeepsMetadata refuses a copy of a key onto itself that may belong to a move, if it would remove all metadata.
func (r *request) checkMoveKeepsMetadata(metadata, sourceMetadata coset.Metadata) error {
	if r.mayBeMoving() && len(s3metadata.SelectVisible(metadata)) == 0 && len(s3metadata.SelectVisible(sourceMetadata)) > 0 {
		return s3error.InvalidRequest.Errorf("This copy of an object onto itself may be part of a move, and would remove all its metadata. Set some metadata.")
	}
	return nil
}
