package cli

import (
	"context"
	"iter"
	"strings"

	"github.com/tinmoor/coset"
)

func (p remotePath) containsKey(key string, isRecursive bool) bool {
	return key == p.key || isRecursive && strings.HasPrefix(key, p.getDirectoryPrefix())
}

// listHistories yields the versions and delete markers of path, and of each key under it if isRecursive, from the latest to the oldest.
func listHistories(ctx context.Context, client *coset.Client, path remotePath, isRecursive bool) iter.Seq2[[]coset.VersionInfo, error] {
	return func(yield func([]coset.VersionInfo, error) bool) {
		var history []coset.VersionInfo
		for version, err := range listPathVersions(ctx, client, path, isRecursive) {
			if err != nil {
				yield(nil, err)
				return
			}
			if len(history) > 0 && version.Key != history[0].Key {
				if !yield(history, nil) {
					return
				}
				history = nil
			}
			history = append(history, version)
		}
		if len(history) > 0 {
			yield(history, nil)
		}
	}
}

// listPathVersions yields the versions and delete markers of path, and of the keys under it if isRecursive.
func listPathVersions(ctx context.Context, client *coset.Client, path remotePath, isRecursive bool) iter.Seq2[coset.VersionInfo, error] {
	return func(yield func(coset.VersionInfo, error) bool) {
		for version, err := range client.ListAllVersions(ctx, path.bucket, path.key) {
			if err == nil && !path.containsKey(version.Key, isRecursive) {
				if !isRecursive || version.Key > path.getDirectoryPrefix() {
					return
				}
			} else if !yield(version, err) {
				return
			}
		}
	}
}
