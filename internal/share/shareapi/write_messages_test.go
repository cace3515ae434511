package shareapi_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

func TestWriteMessagesEqualSeparateEncodings(t *testing.T) {
	descriptor := segment.Descriptor{Writer: "lab", Bucket: "genomes", Dimension: 54, UploadEpoch: 3, Nonce: [16]byte{7}, IsSigned: true}
	messages, body := shareapi.NewWriteMessages(descriptor, 1064, shareapi.UnknownLength), []byte("share")
	for index, tokenLength := range []int{128, 128, 144, 144, 16, 256, 128} {
		token := bytes.Repeat([]byte{byte(index)}, tokenLength)
		request := shareapi.WriteRequest{Descriptor: descriptor, Offset: 1064, ShareLength: shareapi.UnknownLength, Token: token}
		require.Equal(t, shareapi.Write.NewMessage(&request, body), messages.NewMessage(token, body), "token %d", index)
	}
}
