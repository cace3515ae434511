package gateway

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	// corsCacheLifetime is the time for which a gateway may apply rules that were replaced through another.
	corsCacheLifetime = 2 * time.Second
	corsCacheSize     = 128

	requestMethodHeader  = "Access-Control-Request-Method"
	requestHeadersHeader = "Access-Control-Request-Headers"
)

// rangeHeaders are exposed under every rule: a genome viewer needs them to read a file in ranges.
var rangeHeaders = []string{"Accept-Ranges", "Content-Length", "Content-Range", "ETag"}

// corsRule is the XML form of coset.CORSRule.
type corsRule struct {
	ID             string   `xml:",omitempty"`
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *int
}

func (g *Gateway) putBucketCORS(r *request) error {
	var document struct {
		XMLName xml.Name   `xml:"CORSConfiguration"`
		Rules   []corsRule `xml:"CORSRule"`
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
	var document struct{ CORSRule []corsRule }
	for _, rule := range rules {
		document.CORSRule = append(document.CORSRule, corsRule(rule))
	}
	return r.writeResult("CORSConfiguration", document)
}

func (g *Gateway) deleteBucketCORS(r *request) error {
	return g.configureBucket(r, coset.BucketSettings{CORS: new([]coset.CORSRule)})
}

// loadCORSRules runs before authentication, so it does not tell a missing or foreign bucket from one without rules.
func (g *Gateway) loadCORSRules(r *request) ([]coset.CORSRule, error) {
	bucket, _ := splitHost(r.Host, g.options.Domains)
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

// applyCORS adds the headers of the first rule that allows the request's origin, method and headers, and returns it or nil.
// They are sent with errors too, so that a page can read those.
func (g *Gateway) applyCORS(r *request, method string, headerNames []string) (*coset.CORSRule, error) {
	// A cache must not answer a page with a response to another origin, or to none.
	r.setHeader("Vary", "Origin")
	origin := r.Header.Get("Origin")
	if origin == "" {
		return nil, nil
	}
	rules, err := g.loadCORSRules(r)
	index := slices.IndexFunc(rules, func(rule coset.CORSRule) bool {
		return slices.Contains(rule.AllowedMethods, method) && matchesAnyPattern(rule.AllowedOrigins, origin) &&
			!slices.ContainsFunc(headerNames, func(name string) bool { return !matchesAnyPattern(rule.AllowedHeaders, name) })
	})
	if index < 0 {
		return nil, err
	}
	rule := &rules[index]
	if slices.Contains(rule.AllowedOrigins, "*") {
		origin = "*"
	} else {
		r.setHeader("Access-Control-Allow-Credentials", "true")
	}
	r.setHeader("Access-Control-Allow-Origin", origin)
	r.setHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	r.setHeader("Access-Control-Expose-Headers", strings.Join(slices.Concat(rangeHeaders, rule.ExposeHeaders), ", "))
	return rule, nil
}

// answerPreflight serves OPTIONS, which browsers send without a signature.
func (g *Gateway) answerPreflight(r *request) error {
	r.operation = "Preflight"
	method := r.Header.Get(requestMethodHeader)
	if method == "" || r.Header.Get("Origin") == "" {
		return s3error.BadRequest.Errorf("OPTIONS needs the headers Origin and %s.", requestMethodHeader)
	}
	headerNames := strings.Fields(strings.ReplaceAll(strings.Join(r.Header.Values(requestHeadersHeader), ","), ",", " "))
	rule, err := g.applyCORS(r, method, headerNames)
	if rule == nil {
		return cmp.Or(err, s3error.AccessForbidden.Errorf(
			"No CORS rule of the bucket allows this origin, method and headers. Its administrator can add one with PutBucketCors."))
	}
	r.setHeader("Vary", "Origin, "+requestMethodHeader+", "+requestHeadersHeader)
	if len(headerNames) > 0 {
		r.setHeader("Access-Control-Allow-Headers", strings.Join(headerNames, ", "))
	}
	if rule.MaxAgeSeconds != nil {
		r.setHeader("Access-Control-Max-Age", strconv.Itoa(*rule.MaxAgeSeconds))
	}
	r.writeStatus(http.StatusOK)
	return nil
}

// matchesAnyPattern ignores case. The * of a pattern matches any text.
func matchesAnyPattern(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(rest, suffix) && (hasWildcard || rest == "")
	})
}
