package gateway

import (
	"regexp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// A tool moves a key onto itself with a copy and a delete. With new metadata, that copy equals a valid update of the metadata.

const (
	// s5cmdProgram is the AWS SDK for Go 1, whose User-Agent s5cmd sends.
	s5cmdProgram      = "aws-sdk-go"
	awsProgram        = "aws-cli"
	selfCopyLifetime  = 10 * time.Minute // covers the retries of the delete
	selfCopyCacheSize = 4096
)

var awsCommandPattern = regexp.MustCompile(`command[/#](\S+)`)

type selfCopyKey struct {
	signer               signerKey
	program, bucket, key string
}

func (r *request) getSelfCopyKey(key string) selfCopyKey {
	return selfCopyKey{r.getSigner(), r.getProgram(), r.bucket, key}
}

// mayBeMoving reports whether r may belong to the move command of a tool that does not compare source and destination.
func (r *request) mayBeMoving() bool {
	if r.getProgram() == awsProgram {
		return slices.Contains([]string{"", "s3.mv"}, r.getAWSCommand())
	}
	return r.getProgram() == s5cmdProgram || r.isFromS3cmd()
}

// getAWSCommand returns the command in the AWS CLI's User-Agent, or "" for a version that sends none.
func (r *request) getAWSCommand() string {
	if match := awsCommandPattern.FindStringSubmatch(r.UserAgent()); match != nil {
		return match[1]
	}
	return ""
}

// recordSelfCopy precedes the commit of a copy of the request's key onto itself.
func (g *Gateway) recordSelfCopy(r *request) {
	if r.mayBeMoving() {
		g.caches.selfCopies.add(r.getSelfCopyKey(r.key), struct{}{})
	}
}

// refuseSelfMove returns an error for a move's first delete of key after it has copied key onto itself.
func (g *Gateway) refuseSelfMove(r *request, key string) error {
	if _, isCopied := g.caches.selfCopies.get(r.getSelfCopyKey(key)); !isCopied || !r.mayBeMoving() {
		return nil
	}
	g.caches.selfCopies.removeEntry(r.getSelfCopyKey(key))
	return s3error.InvalidRequest.Errorf("The key was just copied onto itself, so this delete may end a move and remove the only copy. To delete the key, send the request again.")
}
