package gateway_test

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

func formatCRC32(data []byte) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)))
}

func checkMultipart(f *fixture) {
	first, second, third := generateBytes(1, 100_003), generateBytes(2, minPartSize), generateBytes(3, 7)
	upload := f.createUpload("key", "X-Amz-Meta-Sample", "NA12878")
	part7 := f.other.putPart(upload, 7, third)
	replaced := f.putPart(upload, 1, third)
	f.requireError("EntityTooSmall", "POST", upload, formatCompletion(replaced, part7))
	part1, part3 := f.other.putPart(upload, 1, first), f.putPart(upload, 3, second)
	f.putPart(upload, 9, third)

	page := f.other.sendRequest("GET", upload+"&max-parts=2&part-number-marker=1", nil)
	require.Equal(f, []string{"3", "7"}, page.ListElements("PartNumber"))
	require.Equal(f, "true", page.GetElement("IsTruncated"))
	f.requireError("NoSuchKey", "GET", "key", nil)
	f.requireError("InvalidPart", "POST", upload, formatCompletion(replaced, part3))
	f.requireError("InvalidPartOrder", "POST", upload, formatCompletion(part3, part1))
	f.requireError("MalformedXML", "POST", upload, formatCompletion(part1)[1:])
	f.requireError("NoSuchUpload", "POST", "other-"+upload, formatCompletion(part1))

	completion := formatCompletion(part1, part3, part7)
	etag := f.other.requireStatus(http.StatusOK, "POST", upload, completion, "If-None-Match", "*").GetElement("ETag")
	for _, repeater := range []*fixture{f, f.other} {
		require.Equal(f, etag, repeater.requireStatus(http.StatusOK, "POST", upload, completion, "If-None-Match", "*").GetElement("ETag"))
	}
	header := f.requireContents("key", slices.Concat(first, second, third)).Header
	require.Equal(f, []string{etag, "NA12878"}, []string{header.Get("ETag"), header.Get("X-Amz-Meta-Sample")})
	require.Equal(f, second, f.requireStatus(http.StatusPartialContent, "GET", "key?partNumber=2", nil).Body)
	f.requireError("NoSuchUpload", "PUT", upload+"&partNumber=1", first)
}

func checkMultipartChecksums(f *fixture) {
	const name = "X-Amz-Checksum-Crc32"
	first, second := generateBytes(1, 2*minPartSize), generateBytes(2, 5)
	whole := slices.Concat(first, second)
	upload := f.createUpload("key", "X-Amz-Checksum-Algorithm", "CRC32", "X-Amz-Checksum-Type", "FULL_OBJECT")
	part1, part2 := f.putPart(upload, 1, first, name, formatCRC32(first)), f.putPart(upload, 2, second)
	listChecksum := func(part string, data []byte) string {
		return strings.Replace(part, "</Part>", "<ChecksumCRC32>"+formatCRC32(data)+"</ChecksumCRC32></Part>", 1)
	}
	// The other gateway has seen no part, so it reads their checksums from the cluster.
	require.Equal(f, []string{formatCRC32(first), formatCRC32(second)}, f.other.sendRequest("GET", upload, nil).ListElements("ChecksumCRC32"))
	f.other.requireError("InvalidPart", "POST", upload, formatCompletion(listChecksum(part1, second), part2))
	f.other.requireError("BadDigest", "POST", upload, formatCompletion(part1, part2), name, formatCRC32(first))
	f.other.requireError("InvalidRequest", "POST", upload, formatCompletion(part1, part2), "X-Amz-Mp-Object-Size", "1")
	for range 2 {
		response := f.other.requireStatus(http.StatusOK, "POST", upload, formatCompletion(listChecksum(part1, first), part2), name, formatCRC32(whole))
		require.Equal(f, formatCRC32(whole), response.GetElement("ChecksumCRC32"))
	}
	require.Equal(f, formatCRC32(whole), f.requireContents("key", whole, "X-Amz-Checksum-Mode", "ENABLED").Header.Get(name))
	require.Empty(f, f.sendRequest("GET", "key", nil, "X-Amz-Checksum-Mode", "ENABLED", "Range", "bytes=0-9").Header.Get(name))
}

func checkUploadListing(f *fixture) {
	var uploads []string
	for _, key := range []string{"a", "a", "b/1", "b/2", "c"} {
		uploads = append(uploads, f.createUpload(key))
	}
	var names []string
	for markers, isTruncated := "", true; isTruncated; {
		page := f.other.requireStatus(http.StatusOK, "GET", "?uploads=&delimiter=/&max-uploads=1"+markers, nil)
		names = append(append(names, page.ListElements("Key")...), page.ListElements("Prefix")[1:]...)
		markers = "&key-marker=" + page.GetElement("NextKeyMarker") + "&upload-id-marker=" + page.GetElement("NextUploadIdMarker")
		isTruncated = page.GetElement("IsTruncated") == "true"
	}
	require.Equal(f, []string{"a", "a", "b/", "c"}, names)
	for _, upload := range uploads {
		f.other.requireStatus(http.StatusNoContent, "DELETE", upload, nil)
	}
	require.Empty(f, f.sendRequest("GET", "?uploads", nil).ListElements("Key"))
}

func checkAbortRace(f *fixture) {
	for i := range 6 {
		key := fmt.Sprint("key", i)
		upload := f.createUpload(key)
		completion := formatCompletion(f.putPart(upload, 1, []byte(key)))
		var completed, aborted gatewaytest.Response
		var racers sync.WaitGroup
		racers.Go(func() { completed = f.sendRequest("POST", upload, completion) })
		racers.Go(func() {
			for range i { // each lookup delays the abort by a round trip
				f.other.sendRequest("HEAD", key, nil)
			}
			aborted = f.other.sendRequest("DELETE", upload, nil)
		})
		racers.Wait()
		if completed.Status == http.StatusOK {
			require.Equal(f, "NoSuchUpload", aborted.GetElement("Code"))
			f.requireContents(key, []byte(key))
		} else {
			require.Equal(f, http.StatusNoContent, aborted.Status)
			require.Equal(f, "NoSuchUpload", completed.GetElement("Code"))
			f.requireError("NoSuchKey", "GET", key, nil)
		}
	}
}

func checkPartPositions(f *fixture) {
	contents := [][]byte{generateBytes(1, minPartSize), generateBytes(2, 5)}
	upload := f.createUpload("key", "X-Amz-Checksum-Algorithm", "CRC32")
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.putPart(upload, 2, contents[0]), f.putPart(upload, 3, contents[1])))
	attributes := f.other.requireStatus(http.StatusOK, "GET", "key?attributes", nil, "X-Amz-Object-Attributes", "ObjectParts")
	require.Equal(f, []string{formatCRC32(contents[0]), formatCRC32(contents[1])}, attributes.ListElements("ChecksumCRC32"))
	for index, number := range attributes.ListElements("PartNumber") {
		require.Equal(f, contents[index], f.requireStatus(http.StatusPartialContent, "GET", "key?partNumber="+number, nil).Body)
	}
}
