package gateway_test

import (
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3lock"
)

const lockTestDate = "2140-01-01T00:00:00.5Z"

func formatRetention(mode, until string) []byte {
	return []byte("<Retention><Mode>" + mode + "</Mode><RetainUntilDate>" + until + "</RetainUntilDate></Retention>")
}

func formatLockConfiguration(period string) []byte {
	return []byte("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>GOVERNANCE</Mode>" +
		period + "</DefaultRetention></Rule></ObjectLockConfiguration>")
}

func checkLocks(f *fixture) {
	headers := []string{s3lock.ModeHeader, "COMPLIANCE", s3lock.UntilHeader, lockTestDate, s3lock.LegalHoldHeader, "ON"}
	f.requireError("InvalidRequest", "PUT", "a", nil, headers...)
	f.requireError("ObjectLockConfigurationNotFoundError", "GET", "?object-lock", nil)
	f.requireError("InvalidBucketState", "PUT", "?object-lock", formatLockConfiguration("<Days>1</Days>"))
	f.requireError("BucketAlreadyExists", "PUT", "", nil, s3lock.BucketHeader, "true")
	f.bucket += "-enabled"
	f.requireStatus(http.StatusOK, "PUT", "", nil, s3lock.BucketHeader, "true")
	f.requireError("InvalidBucketState", "PUT", "?versioning", formatVersioning("Suspended"))
	f.requireError("InvalidArgument", "PUT", "a", nil, headers[:2]...)
	f.requireError("InvalidArgument", "PUT", "a", nil, s3lock.ModeHeader, "COMPLIANCE", s3lock.UntilHeader, "1999-01-01T00:00:00Z")

	f.putObject("put", []byte("ACGT"), headers...)
	f.putObject("copy", nil, append([]string{"X-Amz-Copy-Source", f.bucket + "/put"}, headers...)...)
	upload := f.createUpload("parts", headers...)
	completion := formatCompletion(f.putPart(upload, 1, []byte("ACGT")))
	member, other := f.signWithLimits(memberActions), *f.other
	member.requireError("AccessDenied", "POST", upload, completion)
	other.bucket = f.bucket
	other.requireStatus(http.StatusOK, "POST", upload, completion)
	for _, key := range []string{"put", "copy", "parts"} {
		response := member.requireContents(key, []byte("ACGT"))
		for index := 0; index < len(headers); index += 2 {
			require.Equal(f, headers[index+1], response.Header.Get(headers[index]), key)
		}
		f.requireStatus(http.StatusOK, "PUT", key+"?legal-hold", []byte("<LegalHold><Status>OFF</Status></LegalHold>"))
		require.Equal(f, "OFF", member.requireStatus(http.StatusOK, "GET", key+"?legal-hold", nil).GetElement("Status"))
		f.requireError("AccessDenied", "DELETE", key+"?versionId="+response.Header.Get("x-amz-version-id"), nil, "X-Amz-Bypass-Governance-Retention", "true")
		f.requireError("AccessDenied", "PUT", key+"?retention", formatRetention("COMPLIANCE", "2139-01-01T00:00:00Z"))
		require.Equal(f, lockTestDate, member.requireStatus(http.StatusOK, "GET", key+"?retention", nil).GetElement("RetainUntilDate"))
	}
	member.requireError("AccessDenied", "PUT", "a", nil, headers...)
	member.requireError("AccessDenied", "PUT", "put?retention", formatRetention("COMPLIANCE", "2141-01-01T00:00:00Z"))
	f.requireError("InvalidArgument", "PUT", "put?retention", formatRetention("COMPLIANCE", "9999-01-01T00:00:00Z"))

	// The gateway's certificate has the admin grant, and the member's key pair lacks it.
	_, err := f.client.Purge(f.Context(), f.bucket, "put", coset.PurgeOptions{})
	require.ErrorIs(f, err, coset.ErrLocked)
	f.requireContents("put", []byte("ACGT"))
	member.requireError("AccessDenied", "GET", "put", nil)
	member.requireError("AccessDenied", "GET", "put?attributes", nil, "X-Amz-Object-Attributes", "Checksum")
	member.requireError("AccessDenied", "PUT", "a", nil, "X-Amz-Copy-Source", f.bucket+"/put")
	f.requireError("AccessDenied", "PUT", "a", nil, "X-Amz-Copy-Source", f.bucket+"/put")
	tagging := []byte("<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>")
	f.requireStatus(http.StatusOK, "PUT", "put?tagging", tagging)
	member.requireStatus(http.StatusOK, "PUT", "copy?tagging", tagging)
	member.requireError("AccessDenied", "PUT", "put?tagging", tagging)
	member.requireError("AccessDenied", "DELETE", "put?tagging", nil)
	checkDefaultRetention(f)
}

func checkDefaultRetention(f *fixture) {
	f.requireError("InvalidRetentionPeriod", "PUT", "?object-lock", formatLockConfiguration("<Years>101</Years>"))
	f.requireError("MalformedXML", "PUT", "?object-lock", formatLockConfiguration("<Days>1</Days><Years>1</Years>"))
	f.requireStatus(http.StatusOK, "PUT", "?object-lock", formatLockConfiguration("<Days>30</Days>"))
	require.Equal(f, "30", f.requireStatus(http.StatusOK, "GET", "?object-lock", nil).GetElement("Days"))
	startTime := time.Now()
	version := "default?versionId=" + f.requireStatus(http.StatusOK, "PUT", "default", nil).Header.Get("x-amz-version-id")
	until, err := time.Parse(time.RFC3339, f.requireStatus(http.StatusOK, "GET", "default?retention", nil).GetElement("RetainUntilDate"))
	require.NoError(f, err)
	require.WithinDuration(f, startTime.AddDate(0, 0, 30), until, time.Hour)
	f.requireError("AccessDenied", "DELETE", version, nil)
	f.requireStatus(http.StatusNoContent, "DELETE", version, nil, "X-Amz-Bypass-Governance-Retention", "true")
}

// checkWithdrawnVersionIsAbsent sends every call that depends on a version, with the admin action.
func checkWithdrawnVersionIsAbsent(f *fixture) {
	f.bucket += "-enabled"
	f.requireStatus(http.StatusOK, "PUT", "", nil, s3lock.BucketHeader, "true")
	const key = "patient/reads"
	response := f.requireStatus(http.StatusOK, "PUT", key, []byte("ACGT"), s3lock.LegalHoldHeader, "ON")
	etag := response.Header.Get("ETag")
	version := "?versionId=" + response.Header.Get("x-amz-version-id")
	_, err := f.client.Purge(f.Context(), f.bucket, key, coset.PurgeOptions{})
	require.ErrorIs(f, err, coset.ErrLocked)

	for _, query := range []string{"", "?delimiter=/", "?list-type=2", "?list-type=2&delimiter=/"} {
		require.NotContains(f, string(f.requireStatus(http.StatusOK, "GET", query, nil).Body), "patient")
	}
	upload := f.createUpload(key)
	for _, source := range []string{f.bucket + "/" + key, f.bucket + "/" + key + version} {
		f.requireError("AccessDenied", "PUT", "copy", nil, "X-Amz-Copy-Source", source)
		f.requireError("AccessDenied", "PUT", key, nil, "X-Amz-Copy-Source", source, "X-Amz-Metadata-Directive", "REPLACE")
		f.requireError("AccessDenied", "PUT", upload+"&partNumber=1", nil, "X-Amz-Copy-Source", source)
	}
	completion := formatCompletion(f.putPart(upload, 1, []byte("N")))
	for _, condition := range []string{etag, "*"} {
		f.requireError("NoSuchKey", "PUT", key, []byte("N"), "If-Match", condition)
		f.requireError("NoSuchKey", "POST", upload, completion, "If-Match", condition)
	}
	f.requireStatus(http.StatusOK, "PUT", key, []byte("N"), "If-None-Match", "*")
	member := f.signWithLimits(memberActions)
	member.requireContents(key, []byte("N"))
	member.requireError("AccessDenied", "GET", key+version, nil)
}
