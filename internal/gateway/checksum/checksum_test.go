package checksum

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

func computeText(algorithm *Algorithm, data []byte) string {
	state := algorithm.newHash()
	state.Write(data)
	return encodeDigest(state.Sum(nil))
}

func TestCRCCheckValues(t *testing.T) {
	for name, expected := range map[string]string{"crc32": "cbf43926", "CRC32C": "e3069283", "Crc64Nvme": "ae8b14860a799888"} {
		algorithm, err := ParseAlgorithm(name)
		require.NoError(t, err)
		digest, err := base64.StdEncoding.DecodeString(computeText(algorithm, []byte("123456789")))
		require.NoError(t, err)
		require.Equal(t, expected, hex.EncodeToString(digest))
	}
}

func TestReaderVerifiesEveryAlgorithm(t *testing.T) {
	data := make([]byte, minBackgroundLength+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	corrupt := append(bytes.Clone(data[:len(data)-1]), data[len(data)-1]^1)
	for _, algorithm := range algorithms {
		header := http.Header{}
		header.Set(algorithm.GetHeaderName(), computeText(algorithm, data))
		for _, bufferSize := range []int{1000, len(data), 2 * len(data)} {
			copyVerified := func(body []byte) error {
				reader := NewReader(bytes.NewReader(body), int64(len(data)))
				chosen, err := reader.ExpectHeaders(header, nil)
				require.NoError(t, err)
				require.Same(t, algorithm, chosen)
				_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, reader, make([]byte, bufferSize))
				return err
			}
			require.NoError(t, copyVerified(data))
			require.Equal(t, s3error.BadDigest, s3error.GetCode(copyVerified(corrupt)))
			require.Equal(t, s3error.IncompleteBody, s3error.GetCode(copyVerified(data[1:])))
			require.Equal(t, s3error.InvalidRequest, s3error.GetCode(copyVerified(append(corrupt, 0))))
		}
	}
}

func TestReaderPassesSourceErrors(t *testing.T) {
	failure := fmt.Errorf("connection closed: %w", io.EOF)
	_, err := io.ReadAll(NewReader(io.MultiReader(strings.NewReader("abc"), iotest.ErrReader(failure)), -1))
	require.Same(t, failure, err)
}

func TestTrailerMustMatchItsDeclaration(t *testing.T) {
	const name = "X-Amz-Checksum-Sha256"
	valid := computeText(SHA256, []byte("data"))
	for _, test := range []struct {
		trailer  http.Header
		expected s3error.Code
	}{
		{http.Header{name: {valid}}, s3error.Code{}},
		{http.Header{name: {valid, "AAAA"}}, s3error.BadDigest},
		{http.Header{}, s3error.MalformedTrailer},
		{http.Header{name: {valid}, "X-Amz-Checksum-Crc32": {"AAAAAA=="}}, s3error.MalformedTrailer},
		{nil, s3error.InvalidRequest},
	} {
		reader := NewReader(strings.NewReader("data"), 4)
		_, err := reader.ExpectHeaders(http.Header{"X-Amz-Trailer": {name}}, test.trailer)
		if err == nil {
			_, err = io.ReadAll(reader)
		}
		require.Equal(t, test.expected, s3error.GetCode(err), "%v", test.trailer)
	}
	_, err := ParseHeaders(http.Header{"X-Amz-Checksum-Unknown": {"AAAA"}})
	require.Equal(t, s3error.InvalidRequest, s3error.GetCode(err))
}

func FuzzCombineParts(f *testing.F) {
	f.Add([]byte("first"), []byte{}, bytes.Repeat([]byte("third"), 20_000))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		for _, algorithm := range algorithms {
			var parts []Part
			var whole, digests []byte
			for _, data := range [][]byte{first, second, third} {
				parts = append(parts, Part{computeText(algorithm, data), int64(len(data))})
				whole = append(whole, data...)
				digests, _ = base64.StdEncoding.AppendDecode(digests, []byte(computeText(algorithm, data)))
			}
			value, err := algorithm.CombineParts(Composite, parts)
			require.NoError(t, err)
			require.Equal(t, computeText(algorithm, digests)+"-3", value.Text)
			if algorithm.IsCRC() {
				value, err = algorithm.CombineParts(FullObject, parts)
				require.NoError(t, err)
				require.Equal(t, computeText(algorithm, whole), value.Text, algorithm.Name)
			}
		}
	})
}
