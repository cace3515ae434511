package gateway_test

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway"
)

func formatVersioning(status string) []byte {
	return []byte("<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>")
}

func formatLifecycle(elements string) []byte {
	return []byte("<LifecycleConfiguration><Rule><Status>Enabled</Status>" + elements +
		"<NoncurrentVersionExpiration><NoncurrentDays>30</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>")
}

// signWithLimits returns the fixture of a key pair for all buckets with the TOML settings limits, on a gateway of its own.
func (f *fixture) signWithLimits(limits string) *fixture {
	path := filepath.Join(f.TempDir(), "keys.toml")
	pair := `key = [{access_key = "member", secret_key = "member-secret", buckets = ["*"], ` + limits + `}]`
	require.NoError(f, os.WriteFile(path, []byte(pair), 0o600))
	return f.signAs(f.serveClient(f.client, gateway.Options{KeysFile: path}), "member")
}

const memberActions = `actions = ["read", "list", "write", "delete"]`

func checkProtectedDeletes(f *fixture) {
	f.bucket += "-write-once"
	f.requireStatus(http.StatusOK, "PUT", "", nil, "X-Amz-Coset-Write-Once", "true")
	f.putObject("open/a", []byte("ACGT"))
	requireRefusal := func(versionIDs ...string) {
		for _, limits := range []string{memberActions, `prefixes = ["open/"], actions = ["delete", "admin"]`} {
			member := f.signWithLimits(limits)
			for _, id := range versionIDs {
				query, element := "?versionId="+id, "<VersionId>"+id+"</VersionId>"
				if id == "" {
					query, element = "", ""
				}
				member.requireError("AccessDenied", "DELETE", "open/a"+query, nil)
				batch := []byte("<Delete><Object><Key>open/a</Key>" + element + "</Object></Delete>")
				require.Equal(f, "AccessDenied", member.requireStatus(http.StatusOK, "POST", "?delete", batch).GetElement("Code"))
			}
		}
		f.requireContents("open/a", []byte("ACGT"))
	}
	requireRefusal("", "null")
	f.requireStatus(http.StatusOK, "PUT", "?versioning", formatVersioning("Enabled"))
	requireRefusal("", "null")
	f.signWithLimits(`actions = ["delete", "admin"]`).requireStatus(http.StatusNoContent, "DELETE", "open/a", nil)

	f.bucket = f.other.bucket
	f.requireStatus(http.StatusOK, "PUT", "?versioning", formatVersioning("Enabled"))
	requireRefusal(f.requireStatus(http.StatusOK, "PUT", "open/a", []byte("ACGT")).Header.Get("X-Amz-Version-Id"))
}

// A job that deletes what it lists sees each entry once, whichever gateway serves the next page.
func checkDeletesWhilePaging(f *fixture) {
	f.putObject("a", nil)
	f.requireStatus(http.StatusOK, "PUT", "?versioning", formatVersioning("Enabled"))
	for _, example := range []struct{ pageSize, retainedCount int }{{1, 0}, {1, 2}, {2, 1}, {3, 0}, {4, 2}} {
		for _, key := range []string{"a", "b"} {
			f.putObject(key, nil)
			f.requireStatus(http.StatusNoContent, "DELETE", key, nil)
			f.putObject(key, nil)
			f.putObject(key, nil)
		}
		expected := f.requireStatus(http.StatusOK, "GET", "?versions", nil).ListElements("VersionId")
		var listed []string
		seenCounts := map[string]int{}
		for markers, isTruncated := "", true; isTruncated && len(listed) <= len(expected); {
			page := []*fixture{f, f.other}[len(listed)%2].requireStatus(http.StatusOK, "GET",
				fmt.Sprint("?versions&max-keys=", example.pageSize, markers), nil)
			for index, id := range page.ListElements("VersionId") {
				key := page.ListElements("Key")[index]
				if listed, seenCounts[key] = append(listed, id), seenCounts[key]+1; seenCounts[key] > example.retainedCount {
					f.requireStatus(http.StatusNoContent, "DELETE", key+"?versionId="+id, nil)
				}
			}
			markers = "&key-marker=" + page.GetElement("NextKeyMarker") + "&version-id-marker=" + page.GetElement("NextVersionIdMarker")
			isTruncated = page.GetElement("IsTruncated") == "true"
		}
		require.Equal(f, expected, listed, "%+v", example)
		require.Len(f, f.requireStatus(http.StatusOK, "GET", "?versions", nil).ListElements("VersionId"), 2*example.retainedCount)
	}

	// A bare version ID is a marker only while its version exists.
	ids := f.requireStatus(http.StatusOK, "GET", "?versions", nil).ListElements("VersionId")
	for index, id := range ids[:2] {
		require.Equal(f, ids[index+1:], f.requireStatus(http.StatusOK, "GET", "?versions&key-marker=a&version-id-marker="+id, nil).ListElements("VersionId"))
	}
	f.requireStatus(http.StatusNoContent, "DELETE", "a?versionId="+ids[1], nil)
	f.requireError("InvalidArgument", "GET", "?versions&key-marker=a&version-id-marker="+ids[1], nil)
	f.requireError("InvalidArgument", "GET", "?versions&key-marker=a&version-id-marker="+ids[0]+".00", nil)
}

func checkVersioning(f *fixture) {
	const versionHeader = "X-Amz-Version-Id"
	member := f.signWithLimits(memberActions)
	f.putObject("plain", nil)
	member.requireStatus(http.StatusNoContent, "DELETE", "plain?versionId=null", nil)
	require.Empty(f, f.requireStatus(http.StatusOK, "PUT", "a", []byte("first")).Header.Get(versionHeader))
	f.requireError("MalformedXML", "PUT", "?versioning", formatVersioning("On"))
	f.requireStatus(http.StatusOK, "PUT", "?versioning", formatVersioning("Enabled"))
	second := member.requireStatus(http.StatusOK, "PUT", "a", []byte("second")).Header.Get(versionHeader)
	marker := member.requireStatus(http.StatusNoContent, "DELETE", "a", nil).Header.Get(versionHeader)

	require.Equal(f, "true", f.requireError("NoSuchKey", "GET", "a", nil).Header.Get("X-Amz-Delete-Marker"))
	f.requireError("MethodNotAllowed", "GET", "a?versionId="+marker, nil)
	f.requireError("NoSuchVersion", "GET", "b?versionId="+second, nil)
	f.other.requireContents("a?versionId=null", []byte("first"))
	require.Equal(f, second, f.other.requireContents("a?versionId="+second, []byte("second")).Header.Get(versionHeader))
	page := f.requireStatus(http.StatusOK, "GET", "?versions&max-keys=2", nil)
	require.Equal(f, []string{marker, second}, page.ListElements("VersionId"))
	page = f.requireStatus(http.StatusOK, "GET", "?versions&key-marker=a&version-id-marker="+page.GetElement("NextVersionIdMarker"), nil)
	require.Equal(f, []string{"null", "false"}, []string{page.GetElement("VersionId"), page.GetElement("IsLatest")})

	for _, version := range []string{"null", second} {
		member.requireError("AccessDenied", "DELETE", "a?versionId="+version, nil)
		batch := []byte("<Delete><Object><Key>a</Key><VersionId>" + version + "</VersionId></Object></Delete>")
		require.Equal(f, "AccessDenied", member.requireStatus(http.StatusOK, "POST", "?delete", batch).GetElement("Code"))
	}
	for _, target := range []string{"?versioning", "?lifecycle", "?cors"} {
		member.requireError("AccessDenied", "PUT", target, formatVersioning("Suspended"))
	}

	// A write to a suspended bucket takes the null ID from the kept first version, and does not destroy it.
	f.requireStatus(http.StatusOK, "PUT", "?versioning", formatVersioning("Suspended"))
	member.putObject("a", []byte("third"))
	ids := f.requireStatus(http.StatusOK, "GET", "?versions", nil).ListElements("VersionId")
	require.Equal(f, []string{"null", marker, second}, ids[:3])
	f.requireContents("a?versionId="+ids[3], []byte("first"))
	f.requireStatus(http.StatusNoContent, "DELETE", "a?versionId=null", nil)
	f.requireStatus(http.StatusNoContent, "DELETE", "a?versionId="+marker, nil)
	f.other.requireContents("a", []byte("second"))
	f.putObject("a", nil, "X-Amz-Copy-Source", f.bucket+"/a?versionId="+ids[3])
	f.other.requireContents("a", []byte("first"))
}

// A rule that was applied without its filter would destroy versions that its author meant to keep.
func checkLifecycle(f *fixture) {
	for _, elements := range []string{
		"<Prefix>tmp/</Prefix>", "<Filter><Prefix>tmp/</Prefix></Filter>", "<Filter><Tag><Key>k</Key></Tag></Filter>",
		"<Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration>", "<Transition><Days>1</Days></Transition>",
	} {
		f.requireError("NotImplemented", "PUT", "?lifecycle", formatLifecycle(elements))
	}
	f.requireError("NoSuchLifecycleConfiguration", "GET", "?lifecycle", nil)
	f.requireStatus(http.StatusOK, "PUT", "?lifecycle", formatLifecycle("<Filter></Filter>"))
	stored := f.other.requireStatus(http.StatusOK, "GET", "?lifecycle", nil)
	require.Equal(f, "30", stored.GetElement("NoncurrentDays"))
	f.requireStatus(http.StatusOK, "PUT", "?lifecycle", stored.Body)
	checkLifecycleRoundTrip(f)
	checkExpiryRules(f)
	f.requireStatus(http.StatusNoContent, "DELETE", "?lifecycle", nil)
	f.requireError("NoSuchLifecycleConfiguration", "GET", "?lifecycle", nil)
}

func checkExpiryRules(f *fixture) {
	formatDocument := func(filter, days string, count int) []byte {
		rule := "<Rule><Status>Enabled</Status>" + filter + "<Expiration><Days>" + days + "</Days></Expiration></Rule>"
		return []byte(`<LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">` + strings.Repeat(rule, count) + "</LifecycleConfiguration>")
	}
	const filter = "<Filter><Prefix>tmp/</Prefix></Filter>"
	f.requireError("InvalidArgument", "PUT", "?lifecycle", formatDocument(filter, "0", 1))
	f.requireError("InvalidArgument", "PUT", "?lifecycle", formatDocument(filter, "1", 101))
	f.requireError("MalformedXML", "PUT", "?lifecycle", formatDocument("<Prefix></Prefix>"+filter, "1", 1))
	for _, other := range []string{"<Tag><Key>a</Key></Tag>", "<And><Prefix>tmp/</Prefix></And>", "<ObjectSizeLessThan>1</ObjectSizeLessThan>"} {
		f.requireError("NotImplemented", "PUT", "?lifecycle", formatDocument("<Filter>"+other+"</Filter>", "1", 1))
	}
	for _, document := range [][]byte{formatDocument(filter, "7", 100), formatDocument("<Prefix>tmp/</Prefix>", "7", 1)} {
		f.requireStatus(http.StatusOK, "PUT", "?lifecycle", document)
		require.Contains(f, string(f.other.requireStatus(http.StatusOK, "GET", "?lifecycle", nil).Body), string(document))
	}
	require.NoError(f, f.client.ConfigureBucket(f.Context(), f.bucket, coset.BucketSettings{VersionExpiry: new(time.Hour), UploadExpiry: new(time.Hour)}))
	stored := f.requireStatus(http.StatusOK, "GET", "?lifecycle", nil)
	require.Equal(f, []string{"", "tmp/", "7", "1"}, append(stored.ListElements("Prefix"), stored.GetElement("Days"), stored.GetElement("NoncurrentDays")))
}

// Terraform and mc compare the rules that they read with those that they wrote.
func checkLifecycleRoundTrip(f *fixture) {
	const sizeHeader, day = "X-Amz-Transition-Default-Minimum-Object-Size", 24 * time.Hour
	formatRule := func(id, status, elements string) string {
		return fmt.Sprintf("<Rule><ID>%s</ID><Status>%s</Status>%s</Rule>", id, status, elements)
	}
	formatVersions := func(days int) string {
		return fmt.Sprintf("<NoncurrentVersionExpiration><NoncurrentDays>%d</NoncurrentDays></NoncurrentVersionExpiration>", days)
	}
	const uploads = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
	const markers = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
	for _, example := range []struct {
		rules, minimumSize          string
		versionExpiry, uploadExpiry time.Duration
	}{
		{formatRule("a &lt;b&gt; é", "Enabled", "<Filter><Prefix></Prefix></Filter>"+formatVersions(90)), "", 90 * day, 0},
		{formatRule("a", "Disabled", "<Filter></Filter>"+formatVersions(90)+uploads), "varies_by_storage_class", 0, 0},
		{formatRule("a", "Enabled", "<Prefix></Prefix>"+uploads), "", 0, 2 * day},
		{formatRule("a", "Enabled", markers+formatVersions(9)) + formatRule("b", "Enabled", formatVersions(30)+uploads) +
			formatRule("c", "Disabled", formatVersions(1)), "", 9 * day, 2 * day},
	} {
		document := `<LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">` + example.rules + "</LifecycleConfiguration>"
		f.requireStatus(http.StatusOK, "PUT", "?lifecycle", []byte(document), sizeHeader, example.minimumSize)
		stored := f.other.requireStatus(http.StatusOK, "GET", "?lifecycle", nil)
		require.Contains(f, string(stored.Body), document)
		require.Equal(f, cmp.Or(example.minimumSize, "all_storage_classes_128K"), stored.Header.Get(sizeHeader))
		info, err := f.client.StatBucket(f.Context(), f.bucket)
		require.NoError(f, err)
		require.Equal(f, []time.Duration{example.versionExpiry, example.uploadExpiry}, []time.Duration{info.VersionExpiry, info.UploadExpiry})
	}
	require.NoError(f, f.client.ConfigureBucket(f.Context(), f.bucket, coset.BucketSettings{VersionExpiry: new(100 * day)}))
	stored := f.requireStatus(http.StatusOK, "GET", "?lifecycle", nil)
	require.Equal(f, []string{"100", "2"}, append(stored.ListElements("NoncurrentDays"), stored.GetElement("DaysAfterInitiation")))
}

func checkCORS(f *fixture) {
	const origin, allowOrigin = "https://igv.lab.example", "Access-Control-Allow-Origin"
	formatRule := func(method string) []byte {
		return []byte("<CORSConfiguration><CORSRule><AllowedOrigin>https://*.lab.example</AllowedOrigin><AllowedMethod>" + method +
			"</AllowedMethod><AllowedHeader>Range</AllowedHeader><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>")
	}
	// The gateway does not know this key, so these requests are not authenticated.
	page := f.signAs(f.other.endpoint, "unknown")
	sendPreflight := func(f *fixture, status int, origin, method, headerNames string) http.Header {
		return f.requireStatus(status, "OPTIONS", "a.bam", nil,
			"Origin", origin, "Access-Control-Request-Method", method, "Access-Control-Request-Headers", headerNames).Header
	}
	f.putObject("a.bam", []byte("ACGTACGT"))
	f.requireError("NoSuchCORSConfiguration", "GET", "?cors", nil)
	f.requireError("InvalidArgument", "PUT", "?cors", formatRule("PATCH"))
	f.requireStatus(http.StatusOK, "PUT", "?cors", formatRule("GET"))
	require.Equal(f, "60", f.other.requireStatus(http.StatusOK, "GET", "?cors", nil).GetElement("MaxAgeSeconds"))

	header := sendPreflight(page, http.StatusOK, origin, "GET", "range")
	require.Equal(f, []string{origin, "range", "60"},
		[]string{header.Get(allowOrigin), header.Get("Access-Control-Allow-Headers"), header.Get("Access-Control-Max-Age")})
	for _, refused := range [][3]string{{origin + ".test", "GET", ""}, {origin, "PUT", ""}, {origin, "GET", "range, x-other"}} {
		require.Empty(f, sendPreflight(page, http.StatusForbidden, refused[0], refused[1], refused[2]).Get(allowOrigin))
	}
	header = f.requireStatus(http.StatusPartialContent, "GET", "a.bam", nil, "Origin", origin, "Range", "bytes=0-3").Header
	require.Equal(f, []string{origin, "Origin"}, []string{header.Get(allowOrigin), header.Get("Vary")})
	require.Contains(f, header.Get("Access-Control-Expose-Headers"), "Content-Range")
	require.Equal(f, origin, page.requireStatus(http.StatusForbidden, "GET", "a.bam", nil, "Origin", origin).Header.Get(allowOrigin))
	require.Empty(f, f.requireContents("a.bam", []byte("ACGTACGT"), "Origin", "https://other.example").Header.Get(allowOrigin))

	f.requireStatus(http.StatusNoContent, "DELETE", "?cors", nil)
	sendPreflight(f, http.StatusForbidden, origin, "GET", "range")
}
