package gateway_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func formatTagging(pairs ...string) []byte {
	document := "<Tagging><TagSet>"
	for _, pair := range pairs {
		name, value, _ := strings.Cut(pair, "=")
		document += "<Tag><Key>" + name + "</Key><Value>" + value + "</Value></Tag>"
	}
	return []byte(document + "</TagSet></Tagging>")
}

// requireTags takes the keys and then the values, in order of key.
func (f *fixture) requireTags(target string, expected ...string) {
	f.Helper()
	response := f.other.requireStatus(http.StatusOK, "GET", target, nil)
	require.Contains(f, string(response.Body), "<TagSet>")
	require.Equal(f, expected, append(response.ListElements("Key"), response.ListElements("Value")...))
}

func checkTagging(f *fixture) {
	etag := f.putObject("key", []byte("ACGT"), "X-Amz-Tagging", "patient=M%C3%BCller+17&a%26b=%3C&empty")
	f.requireTags("key?tagging", "a&b", "empty", "patient", "<", "", "Müller 17")
	require.Equal(f, "3", f.requireContents("key", []byte("ACGT")).Header.Get("X-Amz-Tagging-Count"))
	f.requireStatus(http.StatusOK, "PUT", "key?tagging", formatTagging("consent=GRU"))
	f.requireTags("key?tagging", "consent", "GRU")
	require.Equal(f, "consent=GRU", f.requireContents("key", []byte("ACGT"), "X-Amz-Tagging-Directive", "ACCESS").Header.Get("X-Amz-Tagging"))
	require.Equal(f, etag, f.requireStatus(http.StatusOK, "HEAD", "key", nil).Header.Get("ETag"))
	require.Equal(f, "consent=GRU", f.requireStatus(http.StatusOK, "GET", "?list-type=2&metadata=true", nil).GetElement("UserTags"))

	source := f.bucket + "/key"
	f.putObject("copy", nil, "X-Amz-Copy-Source", source, "X-Amz-Tagging", "ignored=1", "X-Amz-Metadata-Directive", "REPLACE")
	f.requireTags("copy?tagging", "consent", "GRU")
	f.putObject("copy", nil, "X-Amz-Copy-Source", source, "X-Amz-Checksum-Algorithm", "SHA1")
	f.requireTags("copy?tagging", "consent", "GRU")
	f.putObject("copy", nil, "X-Amz-Copy-Source", source, "X-Amz-Tagging", "new=1", "X-Amz-Tagging-Directive", "REPLACE")
	f.requireTags("copy?tagging", "new", "1")
	f.putObject("copy", nil, "X-Amz-Copy-Source", source, "X-Amz-Tagging-Directive", "REPLACE")
	f.requireTags("copy?tagging")

	upload := f.createUpload("parts", "X-Amz-Tagging", "run=0412")
	f.other.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.putPart(upload, 1, []byte("ACGT"))))
	f.requireTags("parts?tagging", "run", "0412")
	f.requireStatus(http.StatusNoContent, "DELETE", "parts?tagging", nil)
	require.Empty(f, f.requireContents("parts", []byte("ACGT")).Header.Get("X-Amz-Tagging-Count"))

	for _, pairs := range [][]string{{"a=1", "a=2"}, {"=1"}, {strings.Repeat("k", 129)}, strings.Fields("0 1 2 3 4 5 6 7 8 9 10")} {
		f.requireError("InvalidTag", "PUT", "key?tagging", formatTagging(pairs...))
	}
	f.requireError("MalformedXML", "PUT", "key?tagging", []byte("<Tagging/>"))
	f.requireError("InvalidArgument", "PUT", "key", nil, "X-Amz-Tagging", "a=%zz")
	f.requireError("InvalidArgument", "PUT", "copy", nil, "X-Amz-Copy-Source", source, "X-Amz-Tagging-Directive", "MERGE")
	f.requireError("NoSuchKey", "PUT", "absent?tagging", formatTagging("a=1"))
	f.requireTags("key?tagging", "consent", "GRU")

	f.requireStatus(http.StatusOK, "PUT", "?versioning", []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
	f.putObject("key", nil)
	f.requireStatus(http.StatusOK, "PUT", "key?tagging&versionId=null", formatTagging("state=kept"))
	f.signWithLimits(memberActions).requireError("AccessDenied", "DELETE", "key?tagging&versionId=null", nil)
	f.requireTags("key?tagging&versionId=null", "state", "kept")
	f.requireTags("key?tagging")
}

func checkTaggingInWriteOnceBucket(f *fixture) {
	f.requireStatus(http.StatusNoContent, "DELETE", "", nil)
	f.requireStatus(http.StatusOK, "PUT", "", nil, "X-Amz-Coset-Write-Once", "true")
	etag := f.putObject("key", []byte("ACGT"), "X-Amz-Tagging", "a=1")
	require.Equal(f, etag, f.putObject("key", []byte("ACGT"), "X-Amz-Tagging", "a=1"))
	f.requireError("AccessDenied", "PUT", "key", []byte("ACGT"), "X-Amz-Tagging", "a=2")
	f.requireStatus(http.StatusOK, "PUT", "key?tagging", formatTagging("a=2"))
	f.requireTags("key?tagging", "a", "2")
}

func TestCopyInPartsOntoItselfKeepsAChangeOfTags(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		for _, step := range []string{"before the upload", "before the part", "before the completion"} {
			changeTagsAt := func(currentStep string) {
				if currentStep == step {
					f.requireStatus(http.StatusOK, "PUT", "key?tagging", formatTagging("consent=none"))
					time.Sleep(2 * time.Second)
				}
			}
			f.putObject("key", []byte("ACGT"), "X-Amz-Tagging", "consent=GRU")
			changeTagsAt("before the upload")
			// The client of a copy in parts passes on the tags that it has read.
			value := f.requireStatus(http.StatusOK, "GET", "key?tagging", nil).GetElement("Value")
			upload := f.createUpload("key", "X-Amz-Tagging", "consent="+value)
			changeTagsAt("before the part")
			completion := formatCompletion(f.copyPart(upload, 1, "key", "0-3"))
			changeTagsAt("before the completion")
			expectedStatus := http.StatusConflict
			if step == "before the upload" {
				expectedStatus = http.StatusOK
			}
			f.requireStatus(expectedStatus, "POST", upload, completion)
			require.Equal(f, "none", f.requireStatus(http.StatusOK, "GET", "key?tagging", nil).GetElement("Value"), step)
		}
	})
}
