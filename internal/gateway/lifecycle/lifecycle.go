// Package lifecycle converts between S3's lifecycle rules and a bucket's expiries.
package lifecycle

import (
	"cmp"
	"encoding/xml"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

const (
	day           = 24 * time.Hour
	maxExpiryDays = 36500
	enabledStatus = "Enabled"

	// MinimumSizeHeader has no effect without transitions, but Terraform waits until it reads back.
	MinimumSizeHeader  = "x-amz-transition-default-minimum-object-size"
	defaultMinimumSize = "all_storage_classes_128K"
)

var errUnsupported = s3error.NotImplemented.Errorf("The gateway implements lifecycle rules for the whole bucket only, with " +
	"NoncurrentDays, DaysAfterInitiation, and ExpiredObjectDeleteMarker beside NoncurrentDays.")

// Document is what the catalog stores, so that the rules read back as they were written.
type Document struct {
	XMLName     xml.Name `xml:"LifecycleConfiguration"`
	MinimumSize string   `xml:",attr,omitempty"`
	Rules       []Rule   `xml:"Rule"`
}

// Rule is the part of S3's rule that a bucket's expiries express. Each Others collects what they do not.
type Rule struct {
	ID     string `xml:",omitempty"`
	Status string
	Prefix *string
	Filter *lifecycleFilter
	// A delete marker expires with the versions that it hides.
	Expiration *struct {
		ExpiredObjectDeleteMarker *bool
		Others                    []s3xml.Element `xml:",any"`
	}
	NoncurrentVersionExpiration    *noncurrentExpiration
	AbortIncompleteMultipartUpload *uploadExpiration
	Others                         []s3xml.Element `xml:",any"`
}

type lifecycleFilter struct {
	Prefix *string
	Others []s3xml.Element `xml:",any"`
}

type noncurrentExpiration struct {
	NoncurrentDays int64
	Others         []s3xml.Element `xml:",any"`
}

type uploadExpiration struct{ DaysAfterInitiation int64 }

func (rule *Rule) validate() error {
	isEmpty := func(prefix *string) bool { return prefix == nil || *prefix == "" }
	isInRange := func(days int64) bool { return days >= 1 && days <= maxExpiryDays }
	switch versions, uploads := rule.NoncurrentVersionExpiration, rule.AbortIncompleteMultipartUpload; {
	case rule.Status != enabledStatus && rule.Status != "Disabled":
		return s3error.MalformedXML.Errorf("Status must be Enabled or Disabled.")
	case !isEmpty(rule.Prefix), len(rule.Others) > 0, rule.Filter != nil && (!isEmpty(rule.Filter.Prefix) || len(rule.Filter.Others) > 0),
		rule.Expiration != nil && len(rule.Expiration.Others) > 0, versions != nil && len(versions.Others) > 0:
		return errUnsupported
	case versions == nil && uploads == nil && rule.Expiration == nil:
		return s3error.InvalidRequest.Errorf("A lifecycle rule needs at least one action.")
	case versions != nil && !isInRange(versions.NoncurrentDays), uploads != nil && !isInRange(uploads.DaysAfterInitiation):
		return s3error.InvalidArgument.Errorf("NoncurrentDays and DaysAfterInitiation must be from 1 to %d.", maxExpiryDays)
	}
	return nil
}

// ToSettings returns the expiries of the enabled rules. As in S3, the shortest of each kind applies.
func (d *Document) ToSettings() (coset.BucketSettings, error) {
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
		return settings, errUnsupported
	}
	text, err := xml.Marshal(d)
	settings.LifecycleDocument = string(text)
	return settings, err
}

// newRule describes expiries that the command line or the library has set, rounded up to whole days.
func newRule(info coset.BucketInfo) Rule {
	countDays := func(expiry time.Duration) int64 { return int64((expiry + day - 1) / day) }
	rule := Rule{ID: "expire-kept-versions", Status: enabledStatus, Filter: &lifecycleFilter{Prefix: new("")}}
	if info.VersionExpiry != 0 {
		rule.NoncurrentVersionExpiration = &noncurrentExpiration{NoncurrentDays: countDays(info.VersionExpiry)}
	}
	if info.UploadExpiry != 0 {
		rule.AbortIncompleteMultipartUpload = &uploadExpiration{countDays(info.UploadExpiry)}
	}
	return rule
}

// LoadDocument returns the rules of a bucket.
func LoadDocument(info coset.BucketInfo) (document Document, err error) {
	switch {
	case info.LifecycleDocument != "":
		err = xml.Unmarshal([]byte(info.LifecycleDocument), &document)
	case info.VersionExpiry != 0 || info.UploadExpiry != 0:
		document.Rules = []Rule{newRule(info)}
	default:
		err = s3error.NoSuchLifecycleConfiguration.Errorf("The bucket has no lifecycle rule.")
	}
	return document, err
}

// GetMinimumSize returns the value of MinimumSizeHeader.
func (d *Document) GetMinimumSize() string { return cmp.Or(d.MinimumSize, defaultMinimumSize) }
