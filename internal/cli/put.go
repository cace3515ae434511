package cli

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

// standardStream is the FILE argument for standard input or output.
const standardStream = "-"

type putCommand struct {
	isRecursive bool
	sealsSHA256 bool
	minAge      minAge
	ifMatch     string
	options     coset.PutOptions
	client      *coset.Client
}

func newPutCommand(flags *sharedFlags) *cobra.Command {
	put := new(putCommand)
	command := &cobra.Command{
		Use:   "put [-r] FILE BUCKET/KEY",
		Short: "Store a file, a directory tree or standard input",
		Long: "Store FILE as the current version of KEY. FILE - reads standard input. If KEY is empty or ends in /,\n" +
			"the file's name is appended. With -r, each file below the directory FILE is stored under KEY/.",
		Args: cobra.ExactArgs(2),
		RunE: flags.runWithClient(put.run),
	}
	set := command.Flags()
	set.BoolVarP(&put.isRecursive, "recursive", "r", false, "store a directory tree")
	set.BoolVar(&put.options.IfNoneMatch, "no-overwrite", false, "fail if the key exists")
	set.StringVar(&put.ifMatch, "if-match", "", "fail unless `VERSION` is the current version")
	set.Var((*metadataFlag)(&put.options.Metadata), "metadata", "sealed metadata as `NAME=VALUE` pairs")
	set.Var(&put.minAge, "min-age", "with -r, fail the files that were modified within `DURATION` (default 15m where writers cannot be detected)")
	command.MarkFlagsMutuallyExclusive("if-match", "recursive")
	command.MarkFlagsMutuallyExclusive("if-match", "no-overwrite")
	return command
}

func (p *putCommand) run(command *cobra.Command, client *coset.Client, arguments []string) (err error) {
	p.client = client
	source, target := arguments[0], parseRemotePath(arguments[1])
	if p.minAge.isSet && !p.isRecursive {
		return errcode.New(errcode.Invalid, "--min-age needs -r")
	}
	if command.Flags().Changed("if-match") {
		if p.options.IfMatch, err = coset.ParseID[coset.VersionID](p.ifMatch); err != nil {
			return err
		}
		if p.options.IfMatch == (coset.VersionID{}) {
			return errcode.New(errcode.Invalid, "--if-match is all zeros, which names no version")
		}
	}
	if source == standardStream {
		return p.putStandardInput(command, target)
	}
	info, err := os.Stat(source)
	switch {
	case err != nil:
		return err
	case info.IsDir() && p.isRecursive:
		return p.putTree(command, source, target)
	case info.IsDir():
		return errcode.New(errcode.Invalid, "%q is a directory; pass -r to store the files below it", source)
	}
	if target.key == "" || strings.HasSuffix(target.key, "/") {
		target.key += filepath.Base(source)
	}
	size := info.Size()
	if !info.Mode().IsRegular() {
		size = unknownSize
	}
	prefaultHeap(client, size)
	progress := startProgress(command.ErrOrStderr(), target.String(), size)
	defer progress.stop()
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	return p.putReader(command.Context(), file, target, progress)
}

func (p *putCommand) putStandardInput(command *cobra.Command, target remotePath) error {
	if p.isRecursive {
		return errcode.New(errcode.Invalid, "-r needs a directory, not standard input")
	}
	if err := target.requireKey(); err != nil {
		return err
	}
	progress := startProgress(command.ErrOrStderr(), target.String(), unknownSize)
	defer progress.stop()
	return p.putReader(command.Context(), command.InOrStdin(), target, progress)
}

func (p *putCommand) putReader(ctx context.Context, source io.Reader, target remotePath, progress *progress) (err error) {
	if file := newInputFile(source); file != nil {
		err = p.putRegularFile(ctx, file, target, progress)
	} else {
		enlargePipe(source)
		err = p.putStream(ctx, &progressReader{Reader: source, progress: progress}, target)
	}
	if err != nil {
		return fmt.Errorf("put %.200s: %w", target, err)
	}
	return nil
}

// prepareOptions returns options that seal defaults, the user's metadata, and the checksums of what is written to hashes.
func (p *putCommand) prepareOptions(defaults coset.Metadata) (options coset.PutOptions, hashes contentHashes) {
	options, hashes = p.options, contentHashes{contentMD5Name: md5.New()}
	if p.sealsSHA256 {
		hashes[checksumName] = sha256.New()
	}
	options.Metadata, options.GetTrailingMetadata = defaults, hashes.getMetadata
	maps.Copy(options.Metadata, p.options.Metadata)
	// These placeholders count toward the limit of the metadata before any data is sent.
	maps.Copy(options.Metadata, hashes.getMetadata())
	return options, hashes
}

func (p *putCommand) putRegularFile(ctx context.Context, file *inputFile, target remotePath, progress *progress) error {
	if err := file.waitForWriter(ctx); err != nil {
		return err
	}
	input := newVerifiedReader(file, file)
	if file.needsSecondRead() {
		if err := input.copyPass(ctx, io.Discard); err != nil {
			return err
		}
	}
	source, err := progress.wrapFile(file)
	if err != nil {
		return err
	}
	options, hashes := p.prepareOptions(coset.Metadata{modeName: formatMode(file.info.Mode())})
	input.source, input.hashes = source, hashes
	if _, err := p.client.Put(ctx, target.bucket, target.key, input, options); err != nil {
		return err
	}
	if err := file.checkUnchanged(); err != nil {
		return fmt.Errorf("the key now has outdated contents: %w", err)
	}
	return nil
}

func (p *putCommand) putStream(ctx context.Context, stream *progressReader, target remotePath) error {
	// Nothing interrupts a read of a pipe or a terminal. A Put that is still reading when ctx ends
	// never commits, so the command may leave it behind.
	result := make(chan error, 1)
	go func() {
		options, hashes := p.prepareOptions(coset.Metadata{})
		_, err := p.client.Put(ctx, target.bucket, target.key, io.TeeReader(stream, hashes), options)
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

func (p *putCommand) putTree(command *cobra.Command, directory string, target remotePath) error {
	if _, err := p.client.StatBucket(command.Context(), target.bucket); err != nil {
		return err
	}
	return transferLocalTree(command, directory, target, nil, func(ctx context.Context, file *inputFile, target remotePath, progress *progress) error {
		if p.minAge.isTooRecent(file.info.ModTime()) {
			return errcode.New(errcode.Precondition, "%q was modified within --min-age, and was not stored", file.file.Name())
		}
		if err := file.requireNoWriter(p.minAge.getQuietPeriod()); err != nil {
			return err
		}
		return p.putRegularFile(ctx, file, target, progress)
	})
}
