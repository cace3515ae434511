package gateway

import (
	"cmp"
	"encoding/xml"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	day           = 24 * time.Hour
	maxExpiryDays = 36500

	// minimumSizeHeader has no effect without transitions, but Terraform waits until it reads back.
	minimumSizeHeader  = "x-amz-transition-default-minimum-object-size"
	defaultMinimumSize = "all_storage_classes_128K"
)

var errUnsupportedLifecycle = s3error.NotImplemented.Errorf("The gateway implements lifecycle rules for the whole bucket only, with " +
	"NoncurrentDays, DaysAfterInitiation, and ExpiredObjectDeleteMarker beside NoncurrentDays.")

// lifecycleDocument is what the catalog stores, so that the rules read back as they were written.
type lifecycleDocument struct {
	XMLName     xml.Name        `xml:"LifecycleConfiguration"`
	MinimumSize string          `xml:",attr,omitempty"`
	Rules       []lifecycleRule `xml:"Rule"`
}

// lifecycleRule is the part of S3's rule that a bucket's expiries express. Each Others collects what they do not.
type lifecycleRule struct {
	ID     string `xml:",omitempty"`
	Status string
	Prefix *string
	Filter *lifecycleFilter
	// A delete marker expires with the versions that it hides.
	Expiration *struct {
		ExpiredObjectDeleteMarker *bool
		Others                    []xmlElement `xml:",any"`
	}
	NoncurrentVersionExpiration    *noncurrentExpiration
	AbortIncompleteMultipartUpload *uploadExpiration
	Others                         []xmlElement `xml:",any"`
}

type lifecycleFilter struct {
	Prefix *string
	Others []xmlElement `xml:",any"`
}

type noncurrentExpiration struct {
	NoncurrentDays int64
	Others         []xmlElement `xml:",any"`
}

type uploadExpiration struct{ DaysAfterInitiation int64 }

func (rule *lifecycleRule) validate() error {
	isEmpty := func(prefix *string) bool { return prefix == nil || *prefix == "" }
	isInRange := func(days int64) bool { return days >= 1 && days <= maxExpiryDays }
	switch versions, uploads := rule.NoncurrentVersionExpiration, rule.AbortIncompleteMultipartUpload; {
	case rule.Status != enabledStatus && rule.Status != "Disabled":
		return s3error.MalformedXML.Errorf("Status must be Enabled or Disabled.")
	case !isEmpty(rule.Prefix), len(rule.Others) > 0, rule.Filter != nil && (!isEmpty(rule.Filter.Prefix) || len(rule.Filter.Others) > 0),
		rule.Expiration != nil && len(rule.Expiration.Others) > 0, versions != nil && len(versions.Others) > 0:
		return errUnsupportedLifecycle
	case versions == nil && uploads == nil && rule.Expiration == nil:
		return s3error.InvalidRequest.Errorf("A lifecycle rule needs at least one action.")
	case versions != nil && !isInRange(versions.NoncurrentDays), uploads != nil && !isInRange(uploads.DaysAfterInitiation):
		return s3error.InvalidArgument.Errorf("NoncurrentDays and DaysAfterInitiation must be from 1 to %d.", maxExpiryDays)
	}
	return nil
}

// toSettings returns the expiries of the enabled rules. As in S3, the shortest of each kind applies.
func (d *lifecycleDocument) toSettings() (coset.BucketSettings, error) {
	settings := coset.BucketSettings{VersionExpiry: new(time.Duration), UploadExpiry: new(time.Duration)}
	if len(d.Rules) == 0 {
		return settings, s3error.MalformedXML.Errorf("A lifecycle configuration needs at least one rule.")
	}
	shortenExpiry := func(expiry *time.Duration, days int64) {
		*expiry = min(cmp.Or(*expiry, maxExpiryDays*day), time.Duration(days)*day)
	}
	expiresMarkers := false
	for _, rule := range d.Rules {
		if err := rule.validate(); err != nil {
			return settings, err
		} else if rule.Status != enabledStatus {
			continue
		}
		if versions := rule.NoncurrentVersionExpiration; versions != nil {
			shortenExpiry(settings.VersionExpiry, versions.NoncurrentDays)
		}
		if uploads := rule.AbortIncompleteMultipartUpload; uploads != nil {
			shortenExpiry(settings.UploadExpiry, uploads.DaysAfterInitiation)
		}
		if markers := rule.Expiration; markers != nil && markers.ExpiredObjectDeleteMarker != nil && *markers.ExpiredObjectDeleteMarker {
			expiresMarkers = true
		}
	}
	if expiresMarkers && *settings.VersionExpiry == 0 {
		return settings, errUnsupportedLifecycle
	}
	text, err := xml.Marshal(d)
	settings.LifecycleDocument = string(text)
	return settings, err
}

func (g *Gateway) putBucketLifecycle(r *request) error {
	var document lifecycleDocument
	if err := r.readXML(&document); err != nil {
		return err
	}
	document.MinimumSize = r.Header.Get(minimumSizeHeader)
	settings, err := document.toSettings()
	if err != nil {
		return err
	}
	r.setHeader(minimumSizeHeader, cmp.Or(document.MinimumSize, defaultMinimumSize))
	return g.configureBucket(r, settings)
}

func (g *Gateway) getBucketLifecycle(r *request) error {
	info, err := g.client.StatBucket(r.Context(), r.bucket)
	if err != nil {
		return err
	}
	var document lifecycleDocument
	switch {
	case info.LifecycleDocument != "":
		if err := xml.Unmarshal([]byte(info.LifecycleDocument), &document); err != nil {
			return err
		}
	case info.VersionExpiry != 0 || info.UploadExpiry != 0:
		document.Rules = []lifecycleRule{newLifecycleRule(info)}
	default:
		return s3error.NoSuchLifecycleConfiguration.Errorf("The bucket has no lifecycle rule.")
	}
	r.setHeader(minimumSizeHeader, cmp.Or(document.MinimumSize, defaultMinimumSize))
	return r.writeResult("LifecycleConfiguration", struct{ Rule []lifecycleRule }{document.Rules})
}

// newLifecycleRule describes expiries that the command line or the library has set, rounded up to whole days.
func newLifecycleRule(info coset.BucketInfo) lifecycleRule {
	countDays := func(expiry time.Duration) int64 { return int64((expiry + day - 1) / day) }
	rule := lifecycleRule{ID: "expire-kept-versions", Status: enabledStatus, Filter: &lifecycleFilter{Prefix: new("")}}
	if info.VersionExpiry != 0 {
		rule.NoncurrentVersionExpiration = &noncurrentExpiration{NoncurrentDays: countDays(info.VersionExpiry)}
	}
	if info.UploadExpiry != 0 {
		rule.AbortIncompleteMultipartUpload = &uploadExpiration{countDays(info.UploadExpiry)}
	}
	return rule
}

func (g *Gateway) deleteBucketLifecycle(r *request) error {
	return g.configureBucket(r, coset.BucketSettings{VersionExpiry: new(time.Duration), UploadExpiry: new(time.Duration)})
}
