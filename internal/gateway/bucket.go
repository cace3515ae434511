package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3lock"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

const (
	// writeOnceHeader set to true creates a write-once bucket, and marks one in the response to HeadBucket.
	writeOnceHeader    = "x-amz-coset-write-once"
	maxBucketPageCount = 10000
)

// owner is the one account that S3 responses name. Access is decided by the client's grant, not by ACLs.
type owner struct {
	ID          string
	DisplayName string
}

var gatewayOwner = &owner{ID: s3id.OwnerID, DisplayName: "coset"}

type grantee struct {
	Namespace string `xml:"xmlns:xsi,attr"`
	Type      string `xml:"xsi:type,attr"`
	*owner
}

var privatePolicy = struct {
	Owner      *owner
	Grantee    grantee `xml:"AccessControlList>Grant>Grantee"`
	Permission string  `xml:"AccessControlList>Grant>Permission"`
}{gatewayOwner, grantee{"http://www.w3.org/2001/XMLSchema-instance", "CanonicalUser", gatewayOwner}, "FULL_CONTROL"}

// serveConstant returns the handler of a setting that has the same value for every bucket or object that exists.
func serveConstant(rootName string, document any) func(*Gateway, *request) error {
	return func(g *Gateway, r *request) (err error) {
		if r.key == "" {
			_, err = g.client.StatBucket(r.Context(), r.bucket)
		} else {
			_, err = g.client.StatVersion(r.Context(), r.bucket, r.key, r.version)
		}
		if err != nil {
			return r.convertLookupError(err)
		}
		return r.writeResult(rootName, document)
	}
}

// createBucket succeeds for a bucket that exists and that the client's grant covers: rclone sends it before every upload.
func (g *Gateway) createBucket(r *request) error {
	body, err := r.readDocument(r.Header)
	if err != nil {
		return err
	}
	var configuration struct {
		XMLName xml.Name `xml:"CreateBucketConfiguration"`
		// A bucket has neither a region nor tags, so both fields are accepted without effect.
		LocationConstraint string
		Tags               *s3metadata.TagSet
	}
	if len(body) > 0 {
		if err := s3xml.Parse(body, &configuration); err != nil {
			return err
		}
	}
	options := coset.BucketOptions{WriteOnce: strings.EqualFold(r.Header.Get(writeOnceHeader), "true")}
	options.HasLocks = strings.EqualFold(r.Header.Get(s3lock.BucketHeader), "true")
	existing, err := g.client.StatBucket(r.Context(), r.bucket)
	if errors.Is(err, coset.ErrBucketNotFound) {
		if err := r.pair.RequireAction(auth.Admin, r.bucket, ""); err != nil {
			return err
		}
		existing.WriteOnce, existing.HasLocks = options.WriteOnce, options.HasLocks
		if err = g.client.CreateBucket(r.Context(), r.bucket, options); errors.Is(err, coset.ErrExists) {
			existing, err = g.client.StatBucket(r.Context(), r.bucket)
		}
	}
	if err != nil {
		return err
	}
	if options.WriteOnce && !existing.WriteOnce {
		return s3error.BucketAlreadyExists.Errorf("The bucket exists and is not write-once.")
	}
	if options.HasLocks && !existing.HasLocks {
		return s3error.BucketAlreadyExists.Errorf("The bucket exists and has no Object Lock configuration.")
	}
	r.setHeader("Location", "/"+r.bucket)
	r.writeStatus(http.StatusOK)
	return nil
}

func (g *Gateway) headBucket(r *request) error {
	info, err := g.client.StatBucket(r.Context(), r.bucket)
	if err != nil {
		return err
	}
	r.setHeader("x-amz-bucket-region", region)
	r.setHeader(writeOnceHeader, strconv.FormatBool(info.WriteOnce))
	r.writeStatus(http.StatusOK)
	return nil
}

func (g *Gateway) deleteBucket(r *request) error {
	if err := g.client.DeleteBucket(r.Context(), r.bucket); err != nil {
		return err
	}
	r.writeStatus(http.StatusNoContent)
	return nil
}

func (g *Gateway) listBuckets(r *request) error {
	limit, err := parseCount("max-buckets", r.query.Get("max-buckets"), maxBucketPageCount)
	if err != nil {
		return err
	}
	buckets, err := g.client.ListBuckets(r.Context())
	if err != nil {
		return err
	}
	type bucketEntry struct{ Name, CreationDate string }
	result := struct {
		Owner             *owner
		Buckets           struct{ Bucket []bucketEntry }
		ContinuationToken string `xml:",omitempty"`
		Prefix            string `xml:",omitempty"`
	}{Owner: gatewayOwner, Prefix: r.query.Get("prefix")}
	lastName := r.query.Get("continuation-token")
	for _, bucket := range buckets {
		if bucket.Name <= lastName || !strings.HasPrefix(bucket.Name, result.Prefix) || !r.pair.IsAllowed(auth.Any, bucket.Name, "") {
			continue
		}
		if len(result.Buckets.Bucket) == limit {
			result.ContinuationToken = lastName
			break
		}
		result.Buckets.Bucket = append(result.Buckets.Bucket, bucketEntry{bucket.Name, formatTime(bucket.CreatedAt)})
		lastName = bucket.Name
	}
	return r.writeResult("ListAllMyBucketsResult", result)
}
