package filesync

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/metadata"
	"github.com/tinmoor/coset/internal/objectpath"
)

// Uploader stores files and streams, each as one object with its sealed checksums.
type Uploader struct {
	Client      *coset.Client
	Options     coset.PutOptions
	sealsSHA256 bool
}

func (u *Uploader) PutReader(ctx context.Context, source io.Reader, target objectpath.Path, progress *Progress) (err error) {
	if file := localfs.NewInputFile(source); file != nil {
		err = u.putRegularFile(ctx, file, target, progress)
	} else {
		localfs.EnlargePipe(source)
		err = u.putStream(ctx, &progressReader{Reader: source, progress: progress}, target)
	}
	if err != nil {
		return fmt.Errorf("put %.200s: %w", target, err)
	}
	return nil
}

// prepareOptions returns options that seal defaults, the user's metadata, and the checksums of the data.
func (u *Uploader) prepareOptions(defaults coset.Metadata) coset.PutOptions {
	options, hashes := u.Options, localfs.ContentHashes{metadata.ContentMD5Name: md5.New()}
	if u.sealsSHA256 {
		hashes[metadata.SHA256Name] = sha256.New()
	}
	options.Metadata, options.Hash, options.GetTrailingMetadata = defaults, hashes, hashes.GetMetadata
	maps.Copy(options.Metadata, u.Options.Metadata)
	// These placeholders count toward the limit of the metadata before any data is sent.
	maps.Copy(options.Metadata, hashes.GetMetadata())
	return options
}

func (u *Uploader) putRegularFile(ctx context.Context, file *localfs.InputFile, target objectpath.Path, progress *Progress) error {
	if err := file.WaitForWriter(ctx); err != nil {
		return err
	}
	input := localfs.NewVerifiedReader(file, file)
	if file.NeedsSecondRead() {
		if err := input.CopyPass(ctx, io.Discard); err != nil {
			return err
		}
	}
	source, err := progress.wrapFile(file)
	if err != nil {
		return err
	}
	options := u.prepareOptions(coset.Metadata{metadata.ModeName: metadata.FormatMode(file.Info.Mode())})
	input.Source = source
	if _, err := u.Client.Put(ctx, target.Bucket, target.Key, input, options); err != nil {
		return err
	}
	if err := file.CheckUnchanged(); err != nil {
		return fmt.Errorf("the key now has outdated contents: %w", err)
	}
	return nil
}

func (u *Uploader) putStream(ctx context.Context, stream *progressReader, target objectpath.Path) error {
	// Nothing interrupts a read of a pipe or a terminal. A Put that is still reading when ctx ends
	// never commits, so the command may leave it behind.
	result := make(chan error, 1)
	go func() {
		_, err := u.Client.Put(ctx, target.Bucket, target.Key, stream, u.prepareOptions(coset.Metadata{}))
		result <- err
	}()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(progressInterval):
			if ctx.Err() != nil && stream.isReading.Load() {
				return fmt.Errorf("nothing was stored: %w", context.Cause(ctx))
			}
		}
	}
}

func (u *Uploader) PutTree(ctx context.Context, errorOutput io.Writer, directory string, target objectpath.Path, age MinAge) error {
	if _, err := u.Client.StatBucket(ctx, target.Bucket); err != nil {
		return err
	}
	return transferLocalTree(ctx, errorOutput, directory, target, nil, func(ctx context.Context, file *localfs.InputFile, target objectpath.Path, progress *Progress) error {
		if age.isTooRecent(file.Info.ModTime()) {
			return errcode.New(errcode.Precondition, "%q was modified within --min-age, and was not stored", file.File.Name())
		}
		if err := file.RequireNoWriter(age.getQuietPeriod()); err != nil {
			return err
		}
		return u.putRegularFile(ctx, file, target, progress)
	})
}
