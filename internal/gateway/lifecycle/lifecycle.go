// Package lifecycle converts between S3's lifecycle rules and a bucket's expiries.
package lifecycle

import (
	"cmp"
	"encoding/xml"
	"fmt"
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

var errUnsupported = s3error.NotImplemented.Errorf("The gateway implements the Days of an Expiration for any prefix, and for the whole bucket " +
	"NoncurrentDays, DaysAfterInitiation, and ExpiredObjectDeleteMarker beside NoncurrentDays. Servers cannot read tags: run coset expire for those.")

// Document is what the catalog stores, so that the rules read back as they were written.
type Document struct {
	XMLName     xml.Name `xml:"LifecycleConfiguration"`
	MinimumSize string   `xml:",attr,omitempty"`
	Rules       []Rule   `xml:"Rule"`
}

// Rule is the part of S3's rule that a bucket's expiries express. Each Others collects what they do not.
type Rule struct {
	ID                             string `xml:",omitempty"`
	Status                         string
	Prefix                         *string
	Filter                         *lifecycleFilter
	Expiration                     *expiration
	NoncurrentVersionExpiration    *noncurrentExpiration
	AbortIncompleteMultipartUpload *uploadExpiration
	Others                         []s3xml.Element `xml:",any"`
}

type lifecycleFilter struct {
	Prefix *string
	Others []s3xml.Element `xml:",any"`
}

type expiration struct {
	Days *int64
	// A delete marker expires with the versions that it hides.
	ExpiredObjectDeleteMarker *bool
	Others                    []s3xml.Element `xml:",any"`
}

type noncurrentExpiration struct {
	NoncurrentDays int64
	Others         []s3xml.Element `xml:",any"`
}

type uploadExpiration struct{ DaysAfterInitiation int64 }

// getPrefix returns that of the rule or of its filter.
func (rule *Rule) getPrefix() string {
	return *cmp.Or(rule.Prefix, cmp.Or(rule.Filter, new(lifecycleFilter)).Prefix, new(""))
}

func (rule *Rule) validate() error {
	current := cmp.Or(rule.Expiration, new(expiration))
	expiresMarkers := *cmp.Or(current.ExpiredObjectDeleteMarker, new(false))
	isInRange := func(days int64) bool { return days >= 1 && days <= maxExpiryDays }
	switch versions, uploads := rule.NoncurrentVersionExpiration, rule.AbortIncompleteMultipartUpload; {
	case rule.Status != enabledStatus && rule.Status != "Disabled":
		return s3error.MalformedXML.Errorf("Status must be Enabled or Disabled.")
	case rule.Prefix != nil && rule.Filter != nil && rule.Filter.Prefix != nil && *rule.Prefix != *rule.Filter.Prefix:
		return s3error.MalformedXML.Errorf("A rule has two prefixes.")
	case len(rule.Others) > 0, rule.Filter != nil && len(rule.Filter.Others) > 0, len(current.Others) > 0, versions != nil && len(versions.Others) > 0,
		rule.getPrefix() != "" && (versions != nil || uploads != nil || expiresMarkers):
		return errUnsupported
	case versions == nil && uploads == nil && rule.Expiration == nil:
		return s3error.InvalidRequest.Errorf("A lifecycle rule needs at least one action.")
	case versions != nil && !isInRange(versions.NoncurrentDays), uploads != nil && !isInRange(uploads.DaysAfterInitiation), current.Days != nil && !isInRange(*current.Days):
		return s3error.InvalidArgument.Errorf("Days, NoncurrentDays and DaysAfterInitiation must be from 1 to %d.", maxExpiryDays)
	}
	return nil
}

// NewEmptySettings returns the settings that remove every expiry.
func NewEmptySettings() coset.BucketSettings {
	return coset.BucketSettings{VersionExpiry: new(time.Duration), UploadExpiry: new(time.Duration), ExpiryRules: new([]coset.ExpiryRule)}
}

// ToSettings returns the expiries of the enabled rules. As in S3, the shortest of each kind applies.
func (d *Document) ToSettings() (coset.BucketSettings, error) {
	settings := NewEmptySettings()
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
		if current := rule.Expiration; current != nil && current.Days != nil {
			*settings.ExpiryRules = append(*settings.ExpiryRules, coset.ExpiryRule{Prefix: rule.getPrefix(), Age: time.Duration(*current.Days) * day})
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

// LoadDocument returns the rules of a bucket. It rounds the expiries that the command line or the library has set up to whole days.
func LoadDocument(stored coset.Lifecycle) (document Document, err error) {
	if stored.Document != "" {
		err = xml.Unmarshal([]byte(stored.Document), &document)
		return document, err
	}
	countDays := func(expiry time.Duration) int64 { return int64((expiry + day - 1) / day) }
	rule := Rule{ID: "expire-kept-versions", Status: enabledStatus, Filter: &lifecycleFilter{Prefix: new("")}}
	if stored.VersionExpiry != 0 {
		rule.NoncurrentVersionExpiration = &noncurrentExpiration{NoncurrentDays: countDays(stored.VersionExpiry)}
	}
	if stored.UploadExpiry != 0 {
		rule.AbortIncompleteMultipartUpload = &uploadExpiration{countDays(stored.UploadExpiry)}
	}
	if stored.VersionExpiry != 0 || stored.UploadExpiry != 0 {
		document.Rules = []Rule{rule}
	}
	for index, rule := range stored.ExpiryRules {
		document.Rules = append(document.Rules, Rule{
			ID: fmt.Sprint("expire-", index+1), Status: enabledStatus, Filter: &lifecycleFilter{Prefix: &rule.Prefix}, Expiration: &expiration{Days: new(countDays(rule.Age))},
		})
	}
	if len(document.Rules) == 0 {
		err = s3error.NoSuchLifecycleConfiguration.Errorf("The bucket has no lifecycle rule.")
	}
	return document, err
}

// GetMinimumSize returns the value of MinimumSizeHeader.
func (d *Document) GetMinimumSize() string { return cmp.Or(d.MinimumSize, defaultMinimumSize) }
