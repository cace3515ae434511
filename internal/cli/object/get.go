package object

import (
	"errors"
	"math"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/filesync"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/objectpath"
)

type getCommand struct {
	version     base.VersionFlag
	isRecursive bool
	byteRange   byteRange
	client      *coset.Client
}

// byteRange is the value of --range. A negative length means to the end.
type byteRange struct {
	isSet          bool
	offset, length int64
}

func (r *byteRange) String() string { return "" }

func (r *byteRange) Type() string { return "range" }

func (r *byteRange) Set(text string) error {
	firstText, lastText, hasDash := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	if !hasDash || firstErr != nil || lastText != "" && (lastErr != nil || last < first) {
		return errors.New("expected FIRST-LAST or FIRST-, with byte offsets from 0 and FIRST at most LAST")
	}
	*r = byteRange{isSet: true, offset: int64(first), length: -1}
	if lastText != "" {
		r.length = int64(last - first + 1)
	}
	return nil
}

func NewGetCommand(flags *base.Flags) *cobra.Command {
	get := new(getCommand)
	command := &cobra.Command{
		Use:   "get [-r] [--range FIRST-LAST] BUCKET/KEY FILE",
		Short: "Fetch an object, a range of it or a tree of objects",
		Long: "Write the current version of KEY to FILE, which appears only when it is complete and verified.\n" +
			"FILE - writes standard output. If FILE is a directory, the key's last element is appended.\n" +
			"With -r, each key under KEY/ is written below the directory FILE.",
		Args: cobra.ExactArgs(2),
		RunE: flags.RunWithClient(get.run),
	}
	command.Flags().BoolVarP(&get.isRecursive, "recursive", "r", false, "fetch every key under KEY/")
	command.Flags().Var(&get.byteRange, "range", "fetch only the bytes `FIRST-LAST`, inclusive")
	command.Flags().Var(&get.version, "version", "fetch the version with this `ID`, from ls --versions")
	command.MarkFlagsMutuallyExclusive("recursive", "range")
	command.MarkFlagsMutuallyExclusive("recursive", "version")
	return command
}

func (g *getCommand) run(command *cobra.Command, client *coset.Client, arguments []string) error {
	g.client = client
	source, destination := objectpath.Parse(arguments[0]), arguments[1]
	if destination == "" || g.isRecursive && destination == base.StandardStream {
		return errcode.New(errcode.Invalid, "%q is not a valid destination; name a file, or with -r a directory", destination)
	}
	if g.isRecursive {
		return g.getTree(command, source, destination)
	}
	return g.getObject(command, source, destination)
}

func (g *getCommand) getObject(command *cobra.Command, source objectpath.Path, destination string) error {
	if err := source.RequireKey(); err != nil {
		return err
	}
	// The file is inspected before the lookup, so that no later change of it is lost. An error of the lookup takes precedence.
	output, outputErr := selectOutputFile(source, destination)
	defer output.Close() //nolint:staticcheck // Close accepts the result of a failed inspection.
	options := coset.PinOptions{Offset: g.byteRange.offset, Length: math.MaxInt64}
	options.Version = coset.VersionID(g.version)
	if g.byteRange.isSet && g.byteRange.length >= 0 {
		options.Length = g.byteRange.length
	}
	object, err := g.client.PinVersion(command.Context(), source.Bucket, source.Key, options)
	if err != nil {
		return err
	}
	defer object.Close()
	size, err := g.byteRange.getLength(object.GetInfo().Size)
	if err != nil {
		return err
	}
	prefaultHeap(g.client, size)
	progress := filesync.StartProgress(command.ErrOrStderr(), source.String(), size)
	defer progress.Stop()
	download, err := filesync.StartDownload(command.Context(), object, g.byteRange.offset, size, progress)
	if err != nil {
		return err
	}
	defer download.Close()
	if destination == base.StandardStream {
		localfs.EnlargePipe(command.OutOrStdout())
		return download.CopyTo(command.OutOrStdout())
	}
	if outputErr != nil {
		return outputErr
	}
	return output.WriteContents(download.GetAttributes(), download.CopyTo)
}

// selectOutputFile appends the key's last element to a destination that is a directory.
func selectOutputFile(source objectpath.Path, destination string) (localfs.OutputFile, error) {
	if destination == base.StandardStream {
		return localfs.OutputFile{}, nil
	}
	if info, err := os.Stat(destination); err == nil && info.IsDir() {
		name, err := filesync.LocalizeKey(source, path.Base(source.Key))
		if err != nil {
			return localfs.OutputFile{}, err
		}
		destination += string(filepath.Separator) + name
	}
	return localfs.InspectOutputFile(destination)
}

// getLength returns the number of selected bytes in an object of objectSize bytes.
func (r *byteRange) getLength(objectSize int64) (int64, error) {
	length := objectSize - r.offset
	if r.isSet && length <= 0 {
		return 0, errcode.New(errcode.Invalid, "offset %d is outside the object, whose size is %d bytes", r.offset, objectSize)
	}
	if r.isSet && r.length >= 0 {
		length = min(length, r.length)
	}
	return length, nil
}

func (g *getCommand) getTree(command *cobra.Command, source objectpath.Path, directory string) error {
	prefix := source.GetDirectoryPrefix()
	page, err := g.client.List(command.Context(), source.Bucket, coset.ListOptions{Prefix: prefix, Limit: 1})
	switch {
	case err != nil:
		return err
	case len(page.Objects) == 0 && prefix != source.Key:
		if err = g.getObject(command, source, directory); !errors.Is(err, coset.ErrNotFound) {
			return err
		}
	case len(page.Objects) == 0 && prefix != "":
		err = errcode.New(errcode.NotFound, "no key starts with %s", source)
	}
	// Without keys, the directory may still hold unfinished downloads of purged ones.
	output := &localfs.OutputDirectory{Path: directory, IsOptional: err != nil}
	return errors.Join(err, filesync.TransferRemoteTree(command.Context(), command.ErrOrStderr(), g.client, source, output, nil,
		filesync.WholeObject, filesync.DownloadObject))
}
