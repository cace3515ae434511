package gateway

import (
	"encoding/xml"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	day           = 24 * time.Hour
	maxExpiryDays = 36500
)

// lifecycleRule is the part of S3's rule that a bucket's version expiry expresses. Each Others collects what it does not.
type lifecycleRule struct {
	ID     string `xml:",omitempty"`
	Status string
	Prefix string `xml:",omitempty"`
	Filter struct {
		Prefix string
		Others []xmlElement `xml:",any"`
	}
	// A delete marker expires with the versions that it hides, so ExpiredObjectDeleteMarker always holds.
	Expiration struct {
		ExpiredObjectDeleteMarker bool
		Others                    []xmlElement `xml:",any"`
	}
	NoncurrentVersionExpiration *noncurrentExpiration
	Others                      []xmlElement `xml:",any"`
}

type noncurrentExpiration struct {
	NoncurrentDays int64
	Others         []xmlElement `xml:",any"`
}

func (rule *lifecycleRule) isSupported() bool {
	expiration := rule.NoncurrentVersionExpiration
	return rule.Prefix+rule.Filter.Prefix == "" && len(rule.Others)+len(rule.Filter.Others)+len(rule.Expiration.Others) == 0 &&
		(expiration == nil || len(expiration.Others) == 0)
}

func (g *Gateway) putBucketLifecycle(r *request) error {
	var document struct {
		XMLName xml.Name        `xml:"LifecycleConfiguration"`
		Rules   []lifecycleRule `xml:"Rule"`
	}
	if err := r.readXML(&document); err != nil {
		return err
	}
	var expiry time.Duration
	for _, rule := range document.Rules {
		switch expiration := rule.NoncurrentVersionExpiration; {
		case rule.Status != enabledStatus && rule.Status != "Disabled":
			return s3error.MalformedXML.Errorf("Status must be Enabled or Disabled.")
		case !rule.isSupported() || expiration != nil && expiry != 0:
			return errUnsupportedLifecycle
		case expiration == nil || rule.Status != enabledStatus:
		case expiration.NoncurrentDays < 1 || expiration.NoncurrentDays > maxExpiryDays:
			return s3error.InvalidArgument.Errorf("NoncurrentDays must be from 1 to %d.", maxExpiryDays)
		default:
			expiry = time.Duration(expiration.NoncurrentDays) * day
		}
	}
	if expiry == 0 {
		return errUnsupportedLifecycle
	}
	return g.configureBucket(r, coset.BucketSettings{VersionExpiry: &expiry})
}

var errUnsupportedLifecycle = s3error.NotImplemented.Errorf(
	"The gateway implements one enabled lifecycle rule: NoncurrentVersionExpiration with NoncurrentDays, for the whole bucket.")

// getBucketLifecycle rounds an expiry that the command line has set up to whole days.
func (g *Gateway) getBucketLifecycle(r *request) error {
	info, err := g.client.StatBucket(r.Context(), r.bucket)
	if err != nil {
		return err
	}
	if info.VersionExpiry == 0 {
		return s3error.NoSuchLifecycleConfiguration.Errorf("The bucket's kept versions do not expire.")
	}
	rule := lifecycleRule{ID: "expire-kept-versions", Status: enabledStatus}
	rule.Expiration.ExpiredObjectDeleteMarker = true
	rule.NoncurrentVersionExpiration = &noncurrentExpiration{NoncurrentDays: int64((info.VersionExpiry + day - 1) / day)}
	return r.writeResult("LifecycleConfiguration", struct{ Rule lifecycleRule }{rule})
}

func (g *Gateway) deleteBucketLifecycle(r *request) error {
	return g.configureBucket(r, coset.BucketSettings{VersionExpiry: new(time.Duration)})
}
