package gateway

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/tinmoor/coset"
)

// rclone and s3cmd keep an object's MD5 in its user metadata. Other programs may pass that entry on to other contents.

// unverifiedMD5Name lists the entries with an MD5 that a multipart upload got from another program than their own.
const unverifiedMD5Name = uploadEntryPrefix + "unverified-md5"

const s3cmdMD5Prefix = "md5:"

func (r *request) isFromRclone() bool { return strings.HasPrefix(r.UserAgent(), "rclone/") }

// isFromS3cmd recognizes s3cmd, which is the only common client that sends no User-Agent.
func (r *request) isFromS3cmd() bool {
	return r.UserAgent() == "" || strings.HasPrefix(r.UserAgent(), "s3cmd")
}

func hasClientMD5(metadata coset.Metadata) bool {
	return metadata[rcloneMD5Name] != "" || metadata[s3cmdAttributeName] != ""
}

// markUnverifiedMD5 takes the metadata of a new multipart upload, whose MD5 the gateway may be unable to compute.
func (r *request) markUnverifiedMD5(metadata coset.Metadata) {
	for name, isOwn := range map[string]bool{rcloneMD5Name: r.isFromRclone(), s3cmdAttributeName: r.isFromS3cmd()} {
		if metadata[name] != "" && !isOwn {
			metadata[unverifiedMD5Name] = strings.TrimSpace(metadata[unverifiedMD5Name] + " " + name)
		}
	}
}

// replaceClientMD5 gives rclone and s3cmd the result of findMD5, or none, in the entry of visible where each looks for it
// when the ETag is not an MD5. Other clients get exactly the metadata that was stored.
func (r *request) replaceClientMD5(visible coset.Metadata, digest []byte) {
	switch {
	case r.isFromRclone():
		if delete(visible, rcloneMD5Name); digest != nil {
			visible[rcloneMD5Name] = base64.StdEncoding.EncodeToString(digest)
		}
	case r.isFromS3cmd():
		attributes := slices.DeleteFunc(strings.Split(visible[s3cmdAttributeName], "/"), func(attribute string) bool {
			return attribute == "" || strings.HasPrefix(attribute, s3cmdMD5Prefix) && attribute != s3cmdMD5Prefix+hex.EncodeToString(digest)
		})
		if attribute := s3cmdMD5Prefix + hex.EncodeToString(digest); digest != nil && !slices.Contains(attributes, attribute) {
			attributes = append(attributes, attribute)
		}
		if delete(visible, s3cmdAttributeName); len(attributes) > 0 {
			visible[s3cmdAttributeName] = strings.Join(attributes, "/")
		}
	}
}

// findMD5 returns the MD5 that Coset computed, or else one that rclone or s3cmd stored, or nil.
func findMD5(metadata coset.Metadata) []byte {
	unverifiedNames := strings.Fields(metadata[unverifiedMD5Name])
	for _, name := range []string{contentMD5Name, rcloneMD5Name} {
		if digest, err := base64.StdEncoding.DecodeString(metadata[name]); err == nil && len(digest) == md5.Size && !slices.Contains(unverifiedNames, name) {
			return digest
		}
	}
	for attribute := range strings.SplitSeq(metadata[s3cmdAttributeName], "/") {
		digits, ok := strings.CutPrefix(attribute, s3cmdMD5Prefix)
		if digest, err := hex.DecodeString(digits); ok && err == nil && len(digest) == md5.Size && !slices.Contains(unverifiedNames, s3cmdAttributeName) {
			return digest
		}
	}
	return nil
}
