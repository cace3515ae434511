package gateway

import (
	"regexp"
	"slices"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
)

// A tool moves a key onto itself with a copy and a delete. Those equal an update of the metadata and a deliberate delete, as a mount
// sends them, so only the User-Agent tells them apart. The catalog marks such a tool's copy, and refuses its next delete at any gateway.

const awsProgram = "aws-cli"

// movingPrograms have a move command that does not compare source and destination. s5cmd sends the name of the AWS SDK for Go 1.
var movingPrograms = []string{"aws-sdk-go"}

var awsCommandPattern = regexp.MustCompile(`command[/#](\S+)`)

// mayBeMoving reports whether r may belong to a move of a key onto itself. Some versions of the AWS CLI name their command.
func (r *request) mayBeMoving() bool {
	if r.getProgram() == awsProgram {
		match := awsCommandPattern.FindStringSubmatch(r.UserAgent())
		return match == nil || match[1] == "s3.mv"
	}
	return slices.Contains(movingPrograms, r.getProgram()) || r.isFromS3cmd()
}

// checkMoveKeepsMetadata refuses a copy of a key onto itself that may belong to a move, if it would remove all metadata.
func (r *request) checkMoveKeepsMetadata(metadata, sourceMetadata coset.Metadata) error {
	if r.mayBeMoving() && len(s3metadata.SelectVisible(metadata)) == 0 && len(s3metadata.SelectVisible(sourceMetadata)) > 0 {
		return s3error.InvalidRequest.Errorf("This copy of an object onto itself may be part of a move, and would remove all its metadata. Set some metadata.")
	}
	return nil
}
