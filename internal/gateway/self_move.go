package gateway

import (
	"time"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// s5cmd moves a key onto itself with a copy and a delete. With new metadata, that copy equals a valid update of the metadata.

const (
	// s5cmdProgram is the AWS SDK for Go 1, whose User-Agent s5cmd sends.
	s5cmdProgram      = "aws-sdk-go"
	selfCopyLifetime  = 10 * time.Minute // covers the retries of the delete
	selfCopyCacheSize = 4096
)

type selfCopyKey struct {
	signer      signerKey
	bucket, key string
}

func (r *request) getSelfCopyKey(key string) selfCopyKey {
	return selfCopyKey{r.getSigner(), r.bucket, key}
}

// refuseSelfMove returns an error for s5cmd's first delete of key after it has copied key onto itself.
func (g *Gateway) refuseSelfMove(r *request, key string) error {
	if _, isCopied := g.caches.selfCopies.get(r.getSelfCopyKey(key)); !isCopied || r.getProgram() != s5cmdProgram {
		return nil
	}
	g.caches.selfCopies.removeEntry(r.getSelfCopyKey(key))
	return s3error.InvalidRequest.Errorf("The key was just copied onto itself, so this delete may end a move and remove the only copy. To delete the key, send the request again.")
}
