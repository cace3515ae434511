package gateway_test

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/gateway"
)

// copyPart returns the part's element for formatCompletion.
func (f *fixture) copyPart(upload string, number int, source, byteRange string) string {
	f.Helper()
	response := f.requireStatus(http.StatusOK, "PUT", fmt.Sprintf("%s&partNumber=%d", upload, number), nil,
		"X-Amz-Copy-Source", f.bucket+"/"+source, "X-Amz-Copy-Source-Range", "bytes="+byteRange)
	return fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, response.GetElement("ETag"))
}

func (f *fixture) readSealedMetadata(key string) coset.Metadata {
	object, err := f.client.OpenObject(f.Context(), f.bucket, key)
	require.NoError(f, err)
	defer object.Close()
	metadata, err := object.ReadMetadata(f.Context())
	require.NoError(f, err)
	return metadata
}

func checkOverwriteDuringCopy(f *fixture) {
	f.putObject("source", generateBytes(1, 2000))
	upload := f.createUpload("copy")
	first := f.copyPart(upload, 1, "source", "0-999")
	contents := generateBytes(2, 3000)
	f.putObject("source", contents)
	for _, copier := range []*fixture{f, f.other} {
		copier.requireError("PreconditionFailed", "PUT", upload+"&partNumber=2", nil,
			"X-Amz-Copy-Source", f.bucket+"/source", "X-Amz-Copy-Source-Range", "bytes=1000-1999")
	}
	// Only the completion can tell that another session continues the upload.
	session := f.newSession()
	second, third := session.copyPart(upload, 2, "source", "1000-1999"), session.other.copyPart(upload, 3, "source", "2000-2999")
	f.requireError("PreconditionFailed", "POST", upload, formatCompletion(first, second, third))
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(session.copyPart(upload, 1, "source", "0-999"), second, third))
	f.requireContents("copy", contents)
}

// The completing gateway may not read the destination, so it knows only the source of its own part.
func checkCopyThroughWriteOnlyGateway(f *fixture) {
	require.NoError(f, f.client.ConfigureBucket(f.Context(), f.bucket, coset.BucketSettings{HasUnpinnedRanges: new(true)}))
	destination := f.bucket + "-copies"
	require.NoError(f, f.client.CreateBucket(f.Context(), destination, coset.BucketOptions{}))
	lab := f.cluster.NewLab(clustertest.LabOptions{Grants: f.bucket + ":read," + destination + ":write"})
	copiers := []fixture{*f, *f}
	copiers[0].endpoint = f.serveClient(clienttest.OpenOnLab(f, lab, coset.Options{}), gateway.Options{MinPartSize: minPartSize})
	copiers[0].bucket = destination
	copiers[1].bucket = destination
	upload := copiers[0].createUpload("copy")
	var parts []string
	for index := range copiers {
		f.putObject("source", generateBytes(byte(index), 2000))
		response := copiers[index].requireStatus(http.StatusOK, "PUT", fmt.Sprintf("%s&partNumber=%d", upload, index+1), nil,
			"X-Amz-Copy-Source", f.bucket+"/source", "X-Amz-Copy-Source-Range", fmt.Sprintf("bytes=%d-%d", index*1000, index*1000+999))
		parts = append(parts, fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, response.GetElement("ETag")))
	}
	response := copiers[0].requireError("AccessDenied", "POST", upload, formatCompletion(parts...))
	require.Contains(f, response.GetElement("Message"), "copied from one version")
}

// The change of tags starts at several points of the copy, which shares its source or, with a new checksum, encodes it again.
func checkCopyOntoSourceKeepsTagChanges(f *fixture) {
	f.cluster.SetDiskFault(memdisk.Fault{Delay: 5 * time.Millisecond}, "all")
	conflictCount := 0
	for step := range 16 {
		key := fmt.Sprint("key", step)
		f.putObject(key, []byte("ACGT"), "X-Amz-Tagging", "consent=none")
		var tagger sync.WaitGroup
		tagger.Go(func() {
			time.Sleep(time.Duration(step/2) * 3 * time.Millisecond)
			_, err := f.other.client.UpdateTags(f.Context(), f.bucket, key, coset.VersionID{}, func(tags coset.Tags) { tags["consent"] = "given" })
			assert.NoError(f, err)
		})
		time.Sleep(12 * time.Millisecond)
		headers := []string{"X-Amz-Copy-Source", f.bucket + "/" + key, "X-Amz-Metadata-Directive", "REPLACE"}
		if step%2 == 1 {
			headers = append(headers, "X-Amz-Checksum-Algorithm", "SHA256")
		}
		if response := f.sendRequest("PUT", key, nil, headers...); response.GetElement("Code") != "" {
			require.Equal(f, "ConditionalRequestConflict", response.GetElement("Code"))
			conflictCount++
		}
		tagger.Wait()
		require.Equal(f, "given", f.requireStatus(http.StatusOK, "GET", key+"?tagging", nil).GetElement("Value"), "step %d", step)
	}
	require.Positive(f, conflictCount)
}

func checkCopiesOntoSource(f *fixture) {
	f.putObject("key", []byte("aaaa"), "X-Amz-Meta-State", "new")
	upload := f.createUpload("key", "Content-Type", "binary/octet-stream")
	f.requireError("InvalidRequest", "POST", upload, formatCompletion(f.copyPart(upload, 1, "key", "0-3")), "User-Agent", "aws-cli/1.27")
	f.requireError("InvalidRequest", "PUT", "key", nil,
		"X-Amz-Copy-Source", f.bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE", "User-Agent", "aws-sdk-go/1.44.298")
	early, late := f.createUpload("key", "X-Amz-Meta-State", "checked"), f.createUpload("key", "X-Amz-Meta-State", "late")
	earlyPart, latePart := f.copyPart(early, 1, "key", "0-3"), f.copyPart(late, 1, "key", "0-3")
	for range 2 {
		f.requireStatus(http.StatusOK, "POST", early, formatCompletion(earlyPart))
	}
	f.putObject("key", []byte("bbbb"))
	f.other.requireError("ConditionalRequestConflict", "POST", late, formatCompletion(latePart))
	f.requireContents("key", []byte("bbbb"))

	// Either order of a copy and a PUT leaves the contents of the PUT.
	for _, source := range []string{"key", "key", "key?versionId=null", "key?versionId=null"} {
		f.putObject("key", generateBytes(1, 2<<20))
		var copier sync.WaitGroup
		var copyStatus int
		copier.Go(func() {
			copyStatus = f.sendRequest("PUT", "key", nil,
				"X-Amz-Copy-Source", f.bucket+"/"+source, "X-Amz-Metadata-Directive", "REPLACE", "User-Agent", "rclone/v1.60").Status
		})
		f.other.requireStatus(http.StatusOK, "HEAD", "key", nil)
		// A PUT that the copy overtakes is refused as late, and S3 clients repeat it.
		status := f.other.sendRequest("PUT", "key", []byte("bbbb")).Status
		if copier.Wait(); status != http.StatusOK {
			require.Equal(f, []int{http.StatusServiceUnavailable, http.StatusOK}, []int{status, copyStatus})
			f.requireContents("key", generateBytes(1, 2<<20))
			f.other.putObject("key", []byte("bbbb"))
		}
		f.requireContents("key", []byte("bbbb"))
	}
}

func checkCopiesKeepFileMode(f *fixture) {
	_, err := f.client.Put(f.Context(), f.bucket, "key", strings.NewReader("aaaa"), coset.PutOptions{Metadata: coset.Metadata{"coset-file-mode": "0600"}})
	require.NoError(f, err)
	upload := f.createUpload("copy")
	f.other.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.copyPart(upload, 1, "key", "0-3")))
	f.putObject("key", nil, "X-Amz-Copy-Source", f.bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Mtime", "1")
	for _, key := range []string{"key", "copy"} {
		require.Equal(f, "0600", f.readSealedMetadata(key)["coset-file-mode"], key)
	}
}

func checkMetadataRoundTrip(f *fixture) {
	const name = "x-amz-meta-site"
	for _, value := range []string{"Zürich", strings.Repeat("Zürich ", 30) + "Süd", "=?UTF-8?q?plain?="} {
		f.putObject("key", nil, name, value)
		f.putObject("key", nil, "X-Amz-Copy-Source", f.bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE", name, f.requireContents("key", nil).Header.Get(name))
		require.Equal(f, value, f.readSealedMetadata("key")[name])
	}
}

func checkMoveOntoItselfWithMetadata(f *fixture) {
	for _, userAgent := range []string{"aws-sdk-go/1.44.298", ""} {
		f.putObject("key", []byte("ACGT"))
		f.putObject("key", nil, "User-Agent", userAgent, "X-Amz-Copy-Source", f.bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Run", "7")
		f.other.requireError("InvalidRequest", "POST", "?delete", []byte("<Delete><Object><Key>key</Key></Object></Delete>"), "User-Agent", userAgent)
		f.requireContents("key", []byte("ACGT"))
		f.requireStatus(http.StatusNoContent, "DELETE", "key", nil, "User-Agent", userAgent)

		// This copy changes nothing.
		f.putObject("key", []byte("ACGT"))
		f.putObject("key", nil, "User-Agent", userAgent, "X-Amz-Copy-Source", f.bucket+"/key?versionId=null", "X-Amz-Metadata-Directive", "REPLACE")
		f.other.requireError("InvalidRequest", "DELETE", "key?versionId=null", nil, "User-Agent", userAgent)
		f.requireContents("key", []byte("ACGT"))
	}

	for userAgent, expected := range map[string]int{
		"": http.StatusBadRequest, "aws-cli/1.27": http.StatusBadRequest, "aws-cli/2.9 command/s3.mv": http.StatusBadRequest,
		"aws-cli/2.36 md/command#s3.cp": http.StatusNoContent, "Boto3/1.26": http.StatusNoContent,
	} {
		for _, contentType := range []string{"text/plain", "text/vcard"} {
			f.putObject("key", []byte("ACGT"), "Content-Type", "text/plain")
			upload := f.createUpload("key", "Content-Type", contentType)
			f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.newSession().copyPart(upload, 1, "key", "0-3")), "User-Agent", userAgent)
			f.other.requireStatus(expected, "DELETE", "key", nil, "User-Agent", userAgent)
		}
	}
}

// A client that has seen a shorter version copies only a prefix of the current one.
func checkMoveOntoItselfInWriteOnceBucket(f *fixture) {
	archive := *f
	archive.bucket += "-archive"
	archive.requireStatus(http.StatusOK, "PUT", "", nil, "X-Amz-Coset-Write-Once", "true")
	archive.putObject("key", []byte("ACGT"))
	archive.requireError("AccessDenied", "PUT", "key", nil,
		"User-Agent", "aws-sdk-go/1.44.298", "X-Amz-Copy-Source", archive.bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE")
}

func checkPrefixCopies(f *fixture) {
	f.putObject("source", []byte("AC"))
	stale := f.newSession()
	etag := f.putObject("source", []byte("ACGT"))
	upload := f.createUpload("copy")
	for _, client := range []*fixture{f, stale} {
		for _, byteRange := range []string{"bytes=0-1", "bytes=4-7"} {
			f.requireOverwriteError(client.sendRequest("PUT", upload+"&partNumber=1", nil, "X-Amz-Copy-Source", f.bucket+"/source", "X-Amz-Copy-Source-Range", byteRange))
		}
	}
	f.putObject(upload+"&partNumber=1", nil, "X-Amz-Copy-Source", f.bucket+"/source")
	f.putObject(upload+"&partNumber=1", nil, "X-Amz-Copy-Source", f.bucket+"/source", "X-Amz-Copy-Source-Range", "bytes=0-1", "X-Amz-Copy-Source-If-Match", etag)
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.newSession().copyPart(upload, 1, "source", "0-1")))
	f.requireContents("copy", []byte("AC"))
}

// A mount changes the metadata of a file that it has overwritten, and takes the size from its cache.
func checkUnpinnedPartCopiesOntoSource(f *fixture) {
	f.putObject("key", []byte("AC"))
	f.putObject("key", []byte("ACGT"))
	upload := f.createUpload("key")
	f.requireOverwriteError(f.sendRequest("PUT", upload+"&partNumber=1", nil, "X-Amz-Copy-Source", f.bucket+"/key", "X-Amz-Copy-Source-Range", "bytes=0-7"))
	f.requireOverwriteError(f.other.sendRequest("POST", upload, formatCompletion(f.copyPart(upload, 1, "key", "0-1"))))
	f.requireError("NoSuchUpload", "GET", upload, nil)

	upload = f.createUpload("key")
	f.requireOverwriteError(f.sendRequest("POST", upload, formatCompletion(f.copyPart(upload, 1, "key", "0-3"), f.putPart(upload, 2, []byte("N")))))

	contents := generateBytes(1, 1500)
	f.putObject("key", contents)
	upload = f.createUpload("key", "X-Amz-Meta-Mode", "33152")
	f.other.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.copyPart(upload, 1, "key", "0-999"), f.other.copyPart(upload, 2, "key", "1000-1499")))
	require.Equal(f, "33152", f.requireContents("key", contents).Header.Get("X-Amz-Meta-Mode"))
}

func checkCopySharesItsSource(f *fixture) {
	data := generateBytes(1, 3<<20)
	expected := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)))
	f.putObject("source", data, "X-Amz-Meta-Sample", "17", "X-Amz-Checksum-Crc32", expected)
	requirePurge := func(key string, erasedSegmentCount int, holders ...string) {
		record, _ := f.client.Purge(f.Context(), f.bucket, key, coset.PurgeOptions{})
		require.Equal(f, erasedSegmentCount, record.SegmentCounts[key])
		require.ElementsMatch(f, holders, record.Holders[key])
	}
	f.putObject("copy", nil, "X-Amz-Copy-Source", f.bucket+"/source")
	f.putObject("other-checksum", nil, "X-Amz-Copy-Source", f.bucket+"/source", "X-Amz-Checksum-Algorithm", "SHA256")
	require.Equal(f, f.readSealedMetadata("source"), f.readSealedMetadata("copy"))
	requirePurge("other-checksum", 1, "source", "copy")
	requirePurge("source", 0, "copy")
	f.other.requireContents("copy", data)
	require.Equal(f, expected, f.requireStatus(http.StatusOK, "HEAD", "copy", nil, "X-Amz-Checksum-Mode", "ENABLED").Header.Get("x-amz-checksum-crc32"))
}

func checkPurgeNamesEncodedCopies(f *fixture) {
	f.putObject("patient", []byte("genome"), "X-Amz-Meta-Sample", "17")
	f.requireStatus(http.StatusOK, "PUT", "without-metadata", nil, "X-Amz-Copy-Source", f.bucket+"/patient", "X-Amz-Metadata-Directive", "REPLACE")
	upload := f.createUpload("in-parts")
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.copyPart(upload, 1, "patient", "0-5")))
	f.copyPart(f.createUpload("unfinished"), 1, "patient", "0-2")
	record, err := f.client.Purge(f.Context(), f.bucket, "patient", coset.PurgeOptions{})
	require.ErrorIs(f, err, coset.ErrPrecondition)
	require.ElementsMatch(f, []string{"without-metadata", "in-parts"}, record.Holders["patient"])
	require.Len(f, record.Copies["patient"], 1)
	require.Equal(f, "unfinished", record.Copies["patient"][0].Key)
}
