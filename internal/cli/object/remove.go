package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

// deletionConcurrency pages are deleted while the next is listed. More gain little, and delay other clients' commits.
const deletionConcurrency = 2

// removal is one run of rm.
type removal struct {
	client                          *coset.Client
	output                          io.Writer
	isRecursive, isDryRun, isForced bool
	isPurge, isJSON                 bool
	version                         base.VersionFlag
	keyListPath                     string
}

func NewRemoveCommand(flags *base.Flags) *cobra.Command {
	var r removal
	command := &cobra.Command{
		Use:   "rm [-r] [--dry-run] [--force] [--purge [--json] | --version ID] {BUCKET/KEY | --keys-from FILE}",
		Short: "Delete an object, or a tree of objects",
		Long: "Delete KEY. With -r, also delete every key under KEY/. With an empty KEY that is the whole bucket, which needs --force.\n" +
			"A versioned bucket keeps what is deleted. --purge removes every version and unfinished upload for good, waits until\n" +
			"all servers confirm the erasure, and prints a record; it exits with code 4 if one has not.\n" +
			"--purge --keys-from purges exactly the keys in FILE, one BUCKET/KEY per line. A line without a match gives exit code 3.",
		Args: func(command *cobra.Command, arguments []string) error {
			if !command.Flags().Changed("keys-from") {
				return cobra.ExactArgs(1)(command, arguments)
			} else if !r.isPurge || len(arguments) > 0 {
				return errors.New("--keys-from needs --purge, and takes the place of BUCKET/KEY")
			}
			return nil
		},
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			r.client, r.output = client, command.OutOrStdout()
			if len(arguments) == 0 {
				return r.purgeList(command.Context(), r.keyListPath, command.ErrOrStderr())
			}
			path := objectpath.Parse(arguments[0])
			if err := r.checkPath(path); err != nil {
				return err
			}
			switch {
			case r.isPurge && r.isDryRun:
				return r.listPurge(command.Context(), path)
			case r.isPurge:
				return r.purgePath(command.Context(), path, new(coset.PurgeRecord))
			case r.isJSON:
				return errcode.New(errcode.Invalid, "--json needs --purge")
			case r.isRecursive:
				return r.removeTree(command.Context(), path)
			case command.Flags().Changed("version"):
				return r.removeVersion(command.Context(), path)
			default:
				return r.removeKey(command.Context(), path)
			}
		}),
	}
	command.Flags().BoolVarP(&r.isRecursive, "recursive", "r", false, "delete every key under KEY/")
	command.Flags().BoolVar(&r.isDryRun, "dry-run", false, "print what would be deleted, and delete nothing")
	command.Flags().BoolVar(&r.isForced, "force", false, "with -r, permit the deletion of every key of BUCKET")
	command.Flags().BoolVar(&r.isPurge, "purge", false, "remove every version and unfinished upload, and wait until the shares are erased")
	command.Flags().BoolVar(&r.isJSON, "json", false, "print the record of --purge as JSON")
	command.Flags().Var(&r.version, "version", "destroy only the version or delete marker with this `ID`, from ls --versions")
	command.Flags().StringVar(&r.keyListPath, "keys-from", "", "with --purge, purge exactly the BUCKET/KEY lines of `FILE`")
	command.MarkFlagsMutuallyExclusive("keys-from", "recursive")
	command.MarkFlagsMutuallyExclusive("json", "dry-run")
	for _, name := range []string{"recursive", "purge", "dry-run"} {
		command.MarkFlagsMutuallyExclusive("version", name)
	}
	return command
}

// checkPath refuses the path that an empty shell variable leaves.
func (r *removal) checkPath(path objectpath.Path) error {
	if !r.isRecursive {
		return path.RequireKey()
	}
	if path.Key == "" && !r.isForced && !r.isDryRun {
		return errcode.New(errcode.Invalid, "%q names every key of the bucket; list them with --dry-run, or delete them with --force", path.String())
	}
	return nil
}

func (r *removal) removeKey(ctx context.Context, path objectpath.Path) error {
	if !r.isDryRun {
		return r.client.Delete(ctx, path.Bucket, path.Key)
	}
	if _, err := r.client.Stat(ctx, path.Bucket, path.Key); err != nil {
		return err
	}
	_, err := fmt.Fprintln(r.output, "would delete", path)
	return err
}

func (r *removal) removeVersion(ctx context.Context, path objectpath.Path) error {
	results, err := r.client.DeleteObjects(ctx, path.Bucket, []coset.Deletion{{Key: path.Key, Version: coset.VersionID(r.version)}})
	if err != nil {
		return err
	}
	return results[0]
}

func (r *removal) removeTree(ctx context.Context, path objectpath.Path) error {
	options := coset.ListOptions{Prefix: path.GetDirectoryPrefix()}
	isFound := path.Key == ""
	if options.Prefix != path.Key {
		err := r.removeKey(ctx, path)
		if isFound = err == nil; !isFound && !errors.Is(err, coset.ErrNotFound) {
			return err
		}
	}
	deletions, deletionContext := errgroup.WithContext(ctx)
	deletions.SetLimit(deletionConcurrency)
	var listErr error
	for page := (coset.ListPage{Truncated: true}); page.Truncated && listErr == nil; options.StartAfter = page.NextStartAfter {
		page, listErr = r.client.List(deletionContext, path.Bucket, options)
		isFound = isFound || len(page.Objects) > 0
		var keys []coset.Deletion
		for _, object := range page.Objects {
			if !r.isDryRun {
				keys = append(keys, coset.Deletion{Key: object.Key})
			} else if _, err := fmt.Fprintln(r.output, "would delete", objectpath.Path{Bucket: path.Bucket, Key: object.Key}); err != nil {
				return err
			}
		}
		deletions.Go(func() error {
			// The only result for a single key is that another client deleted it first.
			_, err := r.client.DeleteObjects(ctx, path.Bucket, keys)
			return err
		})
	}
	if err := cmp.Or(deletions.Wait(), listErr); err != nil {
		return err
	}
	if !isFound {
		return errcode.New(errcode.NotFound, "no key is at or under %s", path)
	}
	return nil
}
