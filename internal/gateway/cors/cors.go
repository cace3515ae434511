// Package cors applies a bucket's rules for requests from web pages.
package cors

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	requestMethodHeader  = "Access-Control-Request-Method"
	requestHeadersHeader = "Access-Control-Request-Headers"
)

// rangeHeaders are exposed under every rule: a genome viewer needs them to read a file in ranges.
var rangeHeaders = []string{"Accept-Ranges", "Content-Length", "Content-Range", "ETag"}

// Rule is the XML form of coset.CORSRule.
type Rule struct {
	ID             string   `xml:",omitempty"`
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *int
}

// RuleLoader returns the rules of a request's bucket. It is called only for a request with an origin.
type RuleLoader func() ([]coset.CORSRule, error)

// AddHeaders adds the CORS headers for r to response. They are sent with errors too, so that a page can read those.
func AddHeaders(response http.Header, r *http.Request, loadRules RuleLoader) error {
	_, err := applyRules(response, r, loadRules, r.Method, nil)
	return err
}

// applyRules adds the headers of the first rule that allows the origin of r, method and headerNames, and returns it or nil.
func applyRules(response http.Header, r *http.Request, loadRules RuleLoader, method string, headerNames []string) (*coset.CORSRule, error) {
	// A cache must not answer a page with a response to another origin, or to none.
	response.Set("Vary", "Origin")
	origin := r.Header.Get("Origin")
	if origin == "" {
		return nil, nil
	}
	rules, err := loadRules()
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
		response.Set("Access-Control-Allow-Credentials", "true")
	}
	response.Set("Access-Control-Allow-Origin", origin)
	response.Set("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	response.Set("Access-Control-Expose-Headers", strings.Join(slices.Concat(rangeHeaders, rule.ExposeHeaders), ", "))
	return rule, nil
}

// AddPreflightHeaders adds the answer to the OPTIONS request r to response, or returns its refusal.
func AddPreflightHeaders(response http.Header, r *http.Request, loadRules RuleLoader) error {
	method := r.Header.Get(requestMethodHeader)
	if method == "" || r.Header.Get("Origin") == "" {
		return s3error.BadRequest.Errorf("OPTIONS needs the headers Origin and %s.", requestMethodHeader)
	}
	headerNames := strings.Fields(strings.ReplaceAll(strings.Join(r.Header.Values(requestHeadersHeader), ","), ",", " "))
	rule, err := applyRules(response, r, loadRules, method, headerNames)
	if rule == nil {
		return cmp.Or(err, s3error.AccessForbidden.Errorf(
			"No CORS rule of the bucket allows this origin, method and headers. Its administrator can add one with PutBucketCors."))
	}
	response.Set("Vary", "Origin, "+requestMethodHeader+", "+requestHeadersHeader)
	if len(headerNames) > 0 {
		response.Set("Access-Control-Allow-Headers", strings.Join(headerNames, ", "))
	}
	if rule.MaxAgeSeconds != nil {
		response.Set("Access-Control-Max-Age", strconv.Itoa(*rule.MaxAgeSeconds))
	}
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
