package gateway

import (
	"encoding/xml"
	"net/http"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

func TestReadConditions(t *testing.T) {
	info := coset.ObjectInfo{Version: coset.VersionID{1}, ModifiedAt: time.Unix(1000, 500)}
	current, other := s3id.FormatETag(info.Version), s3id.FormatETag(coset.VersionID{2})
	same, earlier := time.Unix(1000, 0).UTC().Format(http.TimeFormat), time.Unix(999, 0).UTC().Format(http.TimeFormat)
	for _, test := range []struct {
		header   http.Header
		expected int
	}{
		{http.Header{"If-Match": {other + ", " + current}}, http.StatusOK},
		{http.Header{"If-Match": {strings.Trim(current, `"`)}, "If-Unmodified-Since": {earlier}}, http.StatusOK},
		{http.Header{"If-Match": {other}, "If-None-Match": {current}}, http.StatusPreconditionFailed},
		{http.Header{"If-Unmodified-Since": {earlier}}, http.StatusPreconditionFailed},
		{http.Header{"If-Unmodified-Since": {same}}, http.StatusOK},
		{http.Header{"If-None-Match": {"*"}}, http.StatusNotModified},
		{http.Header{"If-None-Match": {other}, "If-Modified-Since": {same}}, http.StatusOK},
		{http.Header{"If-Modified-Since": {same}}, http.StatusNotModified},
		{http.Header{"If-Modified-Since": {earlier}}, http.StatusOK},
		{http.Header{"If-Modified-Since": {"yesterday"}}, http.StatusOK},
	} {
		require.Equal(t, test.expected, evaluateReadConditions(test.header, "", info), "%v", test.header)
	}
}

func FuzzXMLDocuments(f *testing.F) {
	f.Add([]byte(`<Delete><Quiet>true</Quiet><Object><Key>a</Key><VersionId>null</VersionId></Object></Delete>`))
	f.Add([]byte(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>&#34;x&#34;</ETag>` +
		`<ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part><Part><PartNumber>1</PartNumber></Part></CompleteMultipartUpload>`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if document, err := parseDeleteDocument(body); err != nil {
			require.Equal(t, s3error.MalformedXML, s3error.GetCode(err))
		} else {
			require.NotEmpty(t, document.Objects[0].Key)
		}
		listed, err := parseCompletion(body)
		require.Equal(t, err != nil, s3error.GetCode(err) != s3error.Code{})
		previousNumber := 0
		for _, part := range listed.parts {
			require.Greater(t, part.Number, previousNumber)
			previousNumber = part.Number
		}
	})
}

func FuzzKeyEncodings(f *testing.F) {
	for _, key := range []string{"a b+50%", "/a//b?versionId=1", "<é&\r\n>]]>", "\x01"} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		_, _, _, err := parseCopySource(key)
		require.Equal(t, err != nil, s3error.GetCode(err) != s3error.Code{})
		if key == "" || !utf8.ValidString(key) {
			return
		}
		bucket, parsedKey, _, err := parseCopySource("/bucket/" + s3utils.EncodePath(key))
		require.NoError(t, err)
		require.Equal(t, []string{"bucket", key}, []string{bucket, parsedKey})

		// A parser either rejects a character that XML 1.0 lacks or gets the same key, never another one.
		document, err := xml.Marshal(s3xml.Text(key))
		require.NoError(t, err)
		var decoded string
		if err := xml.Unmarshal(document, &decoded); err != nil {
			require.ErrorContains(t, err, "illegal character code")
		} else {
			require.Equal(t, key, decoded)
		}
	})
}
