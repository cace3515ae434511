// Package object implements the commands on objects and buckets.
package object

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/filesync"
	"github.com/tinmoor/coset/internal/objectpath"
)

type putCommand struct {
	isRecursive bool
	minAge      filesync.MinAge
	ifMatch     string
	filesync.Uploader
}

func NewPutCommand(flags *base.Flags) *cobra.Command {
	put := new(putCommand)
	command := &cobra.Command{
		Use:   "put [-r] FILE BUCKET/KEY",
		Short: "Store a file, a directory tree or standard input",
		Long: "Store FILE as the current version of KEY. FILE - reads standard input. If KEY is empty or ends in /,\n" +
			"the file's name is appended. With -r, each file below the directory FILE is stored under KEY/.",
		Args: cobra.ExactArgs(2),
		RunE: flags.RunWithClient(put.run),
	}
	set := command.Flags()
	set.BoolVarP(&put.isRecursive, "recursive", "r", false, "store a directory tree")
	set.BoolVar(&put.Options.IfNoneMatch, "no-overwrite", false, "fail if the key exists")
	set.StringVar(&put.ifMatch, "if-match", "", "fail unless `VERSION` is the current version")
	set.Var((*metadataFlag)(&put.Options.Metadata), "metadata", "sealed metadata as `NAME=VALUE` pairs")
	set.Var((*base.TagsFlag)(&put.Options.Tags), "tag", "a sealed tag as `NAME=VALUE`; repeat it for more")
	set.Var((*minAgeFlag)(&put.minAge), "min-age", "with -r, fail the files that were modified within `DURATION` (default 15m where writers cannot be detected)")
	command.MarkFlagsMutuallyExclusive("if-match", "recursive")
	command.MarkFlagsMutuallyExclusive("if-match", "no-overwrite")
	return command
}

func (p *putCommand) run(command *cobra.Command, client *coset.Client, arguments []string) (err error) {
	p.Client = client
	source, target := arguments[0], objectpath.Parse(arguments[1])
	if p.minAge.IsSet && !p.isRecursive {
		return errcode.New(errcode.Invalid, "--min-age needs -r")
	}
	if command.Flags().Changed("if-match") {
		if p.Options.IfMatch, err = coset.ParseID[coset.VersionID](p.ifMatch); err != nil {
			return err
		}
		if p.Options.IfMatch == (coset.VersionID{}) {
			return errcode.New(errcode.Invalid, "--if-match is all zeros, which names no version")
		}
	}
	if source == base.StandardStream {
		return p.putStandardInput(command, target)
	}
	info, err := os.Stat(source)
	switch {
	case err != nil:
		return err
	case info.IsDir() && p.isRecursive:
		return p.PutTree(command.Context(), command.ErrOrStderr(), source, target, p.minAge)
	case info.IsDir():
		return errcode.New(errcode.Invalid, "%q is a directory; pass -r to store the files below it", source)
	}
	if target.Key == "" || strings.HasSuffix(target.Key, "/") {
		target.Key += filepath.Base(source)
	}
	size := info.Size()
	if !info.Mode().IsRegular() {
		size = filesync.UnknownSize
	}
	prefaultHeap(client, size)
	progress := filesync.StartProgress(command.ErrOrStderr(), target.String(), size)
	defer progress.Stop()
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	return p.PutReader(command.Context(), file, target, progress)
}

func (p *putCommand) putStandardInput(command *cobra.Command, target objectpath.Path) error {
	if p.isRecursive {
		return errcode.New(errcode.Invalid, "-r needs a directory, not standard input")
	}
	if err := target.RequireKey(); err != nil {
		return err
	}
	progress := filesync.StartProgress(command.ErrOrStderr(), target.String(), filesync.UnknownSize)
	defer progress.Stop()
	return p.PutReader(command.Context(), command.InOrStdin(), target, progress)
}
