package gateway

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/http"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/cors"
	"github.com/tinmoor/coset/internal/gateway/lifecycle"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const enabledStatus = "Enabled"

var versioningStatuses = map[coset.Versioning]string{coset.VersioningEnabled: enabledStatus, coset.VersioningSuspended: "Suspended"}

func (g *Gateway) configureBucket(r *request, settings coset.BucketSettings) error {
	if err := g.client.ConfigureBucket(r.Context(), r.bucket, settings); err != nil {
		return err
	}
	if settings.CORS != nil {
		g.caches.corsRules.add(r.bucket, *settings.CORS)
	}
	if r.Method == http.MethodDelete {
		r.writeStatus(http.StatusNoContent)
	} else {
		r.writeStatus(http.StatusOK)
	}
	return nil
}

func (g *Gateway) getBucketVersioning(r *request) error {
	info, err := g.client.StatBucket(r.Context(), r.bucket)
	if err != nil {
		return err
	}
	return r.writeResult("VersioningConfiguration", struct {
		Status string `xml:",omitempty"`
	}{versioningStatuses[info.Versioning]})
}

func (g *Gateway) putBucketVersioning(r *request) error {
	var document struct {
		XMLName           xml.Name `xml:"VersioningConfiguration"`
		Status, MfaDelete string
	}
	if err := r.readXML(&document); err != nil {
		return err
	}
	if document.MfaDelete == enabledStatus {
		return s3error.NotImplemented.Errorf("The gateway has no MFA delete. Only the bucket's administrator can destroy a version.")
	}
	if document.MfaDelete != "" && document.MfaDelete != "Disabled" {
		return s3error.MalformedXML.Errorf("MfaDelete must be Enabled or Disabled.")
	}
	for versioning, status := range versioningStatuses {
		if status == document.Status {
			return convertBucketStateError(g.configureBucket(r, coset.BucketSettings{Versioning: &versioning}))
		}
	}
	return s3error.MalformedXML.Errorf("Status must be Enabled or Suspended.")
}

func (g *Gateway) putBucketLifecycle(r *request) error {
	var document lifecycle.Document
	if err := r.readXML(&document); err != nil {
		return err
	}
	document.MinimumSize = r.Header.Get(lifecycle.MinimumSizeHeader)
	settings, err := document.ToSettings()
	if err != nil {
		return err
	}
	r.setHeader(lifecycle.MinimumSizeHeader, document.GetMinimumSize())
	return g.configureBucket(r, settings)
}

func (g *Gateway) getBucketLifecycle(r *request) error {
	stored, err := g.client.GetLifecycle(r.Context(), r.bucket)
	if err != nil {
		return err
	}
	document, err := lifecycle.LoadDocument(stored)
	if err != nil {
		return err
	}
	r.setHeader(lifecycle.MinimumSizeHeader, document.GetMinimumSize())
	return r.writeResult("LifecycleConfiguration", struct{ Rule []lifecycle.Rule }{document.Rules})
}

func (g *Gateway) deleteBucketLifecycle(r *request) error {
	return g.configureBucket(r, lifecycle.NewEmptySettings())
}

func (g *Gateway) putBucketCORS(r *request) error {
	var document struct {
		XMLName xml.Name    `xml:"CORSConfiguration"`
		Rules   []cors.Rule `xml:"CORSRule"`
	}
	if err := r.readXML(&document); err != nil {
		return err
	}
	if len(document.Rules) == 0 {
		return s3error.MalformedXML.Errorf("The configuration has no CORSRule.")
	}
	var rules []coset.CORSRule
	for _, rule := range document.Rules {
		rules = append(rules, coset.CORSRule(rule))
	}
	return g.configureBucket(r, coset.BucketSettings{CORS: &rules})
}

func (g *Gateway) getBucketCORS(r *request) error {
	rules, err := g.client.GetBucketCORS(r.Context(), r.bucket)
	if err != nil {
		return err
	}
	if len(rules) == 0 {
		return s3error.NoSuchCORSConfiguration.Errorf("The bucket has no CORS rules.")
	}
	var document struct{ CORSRule []cors.Rule }
	for _, rule := range rules {
		document.CORSRule = append(document.CORSRule, cors.Rule(rule))
	}
	return r.writeResult("CORSConfiguration", document)
}

func (g *Gateway) deleteBucketCORS(r *request) error {
	return g.configureBucket(r, coset.BucketSettings{CORS: new([]coset.CORSRule)})
}

// loadCORSRules runs before authentication, so it does not tell a missing or foreign bucket from one without rules.
func (g *Gateway) loadCORSRules(r *request) ([]coset.CORSRule, error) {
	bucket, _ := g.hosts.SplitHost(r.Host)
	if bucket = cmp.Or(bucket, r.bucket); coset.ValidateBucketName(bucket) != nil {
		return nil, nil
	}
	return g.caches.corsRules.getOrLoad(bucket, func() ([]coset.CORSRule, error) {
		rules, err := g.client.GetBucketCORS(r.Context(), bucket)
		if errors.Is(err, coset.ErrBucketNotFound) || errors.Is(err, coset.ErrPermission) {
			return nil, nil
		}
		return rules, err
	})
}

// applyCORS adds the CORS headers, and answers a preflight request, which browsers send without a signature.
func (g *Gateway) applyCORS(r *request) error {
	loadRules := func() ([]coset.CORSRule, error) { return g.loadCORSRules(r) }
	if r.Method != http.MethodOptions {
		return cors.AddHeaders(r.writer.Header(), r.Request, loadRules)
	}
	r.operation = "Preflight"
	if err := cors.AddPreflightHeaders(r.writer.Header(), r.Request, loadRules); err != nil {
		return err
	}
	r.writeStatus(http.StatusOK)
	return nil
}
