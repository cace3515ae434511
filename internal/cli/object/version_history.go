package object

import (
	"context"
	"iter"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/objectpath"
)

// listHistories yields the versions and delete markers of path, and of each key under it if isRecursive, from the latest to the oldest.
func listHistories(ctx context.Context, client *coset.Client, path objectpath.Path, isRecursive bool) iter.Seq2[[]coset.VersionInfo, error] {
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
func listPathVersions(ctx context.Context, client *coset.Client, path objectpath.Path, isRecursive bool) iter.Seq2[coset.VersionInfo, error] {
	return func(yield func(coset.VersionInfo, error) bool) {
		for version, err := range client.ListAllVersions(ctx, path.Bucket, path.Key) {
			if err == nil && !path.ContainsKey(version.Key, isRecursive) {
				if !isRecursive || version.Key > path.GetDirectoryPrefix() {
					return
				}
			} else if !yield(version, err) {
				return
			}
		}
	}
}
