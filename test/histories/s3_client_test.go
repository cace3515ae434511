package histories

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/stretchr/testify/assert"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/gateway/s3id"
)

// s3Client is one sequential client that sends each request to any of the gateways.
type s3Client struct {
	*record
	gateways []*gatewaytest.Endpoint
	random   *rand.Rand
	// pinnedSizes has the size of the version from which each download has got its first range.
	pinnedSizes map[download]int64
	token       string
}

// download is the ranges of one key that have the same session token, or none.
type download struct{ token, path string }

func (c *s3Client) sendRequest(ctx context.Context, token, method, target string, body []byte, headers ...string) (gatewaytest.Response, outcome) {
	endpoint := *c.gateways[c.random.IntN(len(c.gateways))]
	endpoint.SessionToken = token
	response, err := endpoint.Call(ctx, method, target, body, headers...)
	switch {
	case err != nil:
		return response, unknown
	case response.Status < http.StatusMultipleChoices:
		return response, succeeded
	case response.Status == http.StatusNotFound:
		return response, notFound
	case response.Status == http.StatusPreconditionFailed:
		return response, mismatched
	case response.Status != http.StatusServiceUnavailable && response.Status != http.StatusConflict:
		c.t.Errorf("%s %s got the status %d: %s", method, target, response.Status, response.Body)
	case strings.Contains(response.GetElement("Message"), "unknown"):
		return response, unknown
	}
	return response, refused
}

func getPath(p *pair, o *operation) string { return "/" + p.bucket + "/" + p.getKey(o.keyIndex) }

func (c *s3Client) changeKey(ctx context.Context) {
	p, o := c.selectPair(c.random, false), &operation{action: deleteKey, keyIndex: c.random.IntN(2), variant: "s3", marksAbsentKey: true}
	method, body, headers := http.MethodDelete, []byte(nil), []string(nil)
	if c.random.IntN(5) > 0 {
		o.action, o.entry.size = putObject, c.selectSize(p, c.random.IntN(maxSmallSize))
		method, body = http.MethodPut, p.makeContents(o.entry.size)
		if c.selectConditions(c.random, p, o); o.ifNoneMatch {
			headers = []string{"If-None-Match", "*"}
		} else if o.ifMatch != (coset.VersionID{}) {
			headers = []string{"If-Match", s3id.FormatETag(o.ifMatch)}
		}
	}
	c.runOperation(p, o, func() outcome {
		response, result := c.sendRequest(ctx, "", method, getPath(p, o), body, headers...)
		o.entry.id = s3id.ParseETag[coset.VersionID](response.Header.Get("ETag"))
		return result
	})
}

// readRange requires that no download gets ranges of two versions. The holder of a token writes nothing.
func (c *s3Client) readRange(ctx context.Context) {
	if c.token == "" || c.random.IntN(6) == 0 {
		if response, result := c.sendRequest(ctx, "", http.MethodGet, "/?session-token", nil); result == succeeded {
			c.token = response.GetElement("SessionToken")
		}
		return
	}
	p, o, token := c.selectPair(c.random, true), &operation{action: readObject, keyIndex: c.random.IntN(2), variant: "range-with-token"}, c.token
	if c.random.IntN(4) == 0 {
		o.variant, token = "range-without-token", ""
	}
	c.runOperation(p, o, func() outcome {
		response, result := c.sendRequest(ctx, token, http.MethodGet, getPath(p, o), nil, "Range", fmt.Sprint("bytes=-", 1+c.random.IntN(maxSmallSize)))
		if result == mismatched {
			return denied
		} else if result != succeeded {
			return result
		}
		var first, last int64
		_, err := fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &o.entry.size)
		assert.NoError(c.t, err)
		assert.Len(c.t, response.Body, int(last+1-first))
		c.checkBytes(p, o.entry.size, first, response.Body)
		o.entry.id = s3id.ParseETag[coset.VersionID](response.Header.Get("ETag"))
		pin := download{token, getPath(p, o)}
		if size, exists := c.pinnedSizes[pin]; exists && size != o.entry.size {
			c.t.Errorf("%s of %s got ranges of the versions of sizes %d and %d", o.variant, pin.path, size, o.entry.size)
		}
		c.pinnedSizes[pin] = o.entry.size
		return succeeded
	})
}
