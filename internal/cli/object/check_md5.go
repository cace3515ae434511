package object

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/filesync"
	"github.com/tinmoor/coset/internal/objectpath"
	"github.com/tinmoor/coset/internal/textfile"
)

type checksumCommand struct {
	allowsUnlisted bool
	client         *coset.Client
	command        *cobra.Command

	mutex  sync.Mutex
	counts map[string]int
}

func NewCheckMD5Command(flags *base.Flags) *cobra.Command {
	c := &checksumCommand{counts: map[string]int{}}
	command := &cobra.Command{
		Use:   "check-md5 LIST BUCKET/PREFIX",
		Short: "Compare the files under PREFIX/ with a sequencer's list in the format of md5sum",
		Long: "Read every listed file and compute its MD5. Print OK, MISMATCH, MISSING or UNLISTED for each name.\n" +
			"The exit code is 0 only if every listed file matches and, apart from the list itself, every stored file is listed.",
		Args: cobra.ExactArgs(2),
		RunE: flags.RunWithClient(c.run),
	}
	command.Flags().BoolVar(&c.allowsUnlisted, "allow-unlisted", false, "report stored files that the list omits, but do not fail for them")
	return command
}

func (c *checksumCommand) run(command *cobra.Command, client *coset.Client, arguments []string) error {
	c.command, c.client = command, client
	text, err := textfile.Read(arguments[0], maxChecksumListSize)
	if err != nil {
		return err
	}
	digests, err := parseChecksumList(string(text))
	if err != nil {
		return errcode.New(errcode.Invalid, "MD5 list %s: %w", arguments[0], err)
	}
	source, stored := objectpath.Parse(arguments[1]), map[string]coset.ObjectInfo{}
	for info, err := range client.ListAll(command.Context(), source.Bucket, source.GetDirectoryPrefix()) {
		if err != nil {
			return err
		} else if !filesync.IsDirectoryMarker(info) {
			stored[strings.TrimPrefix(info.Key, source.GetDirectoryPrefix())] = info
		}
	}
	if err := c.checkFiles(digests, stored, filepath.Base(arguments[0])); err != nil {
		return err
	}
	listedCount := len(digests)
	summary := fmt.Sprintf("%d of %d listed files match, %d differ and %d are missing; %d stored files are not listed and were not checked",
		c.counts["OK"], listedCount, c.counts["MISMATCH"], c.counts["MISSING"], c.counts["UNLISTED"])
	if c.counts["OK"] != listedCount || c.counts["UNLISTED"] > 0 && !c.allowsUnlisted {
		return errors.New(summary)
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), summary)
	return err
}

// checkFiles pairs each listed name with the equal stored one, or else with the only unlisted one that has the same normal form.
func (c *checksumCommand) checkFiles(digests map[string]string, stored map[string]coset.ObjectInfo, listName string) error {
	unlisted := map[string][]string{}
	for name := range stored {
		if digests[name] == "" {
			unlisted[normalizeName(name)] = append(unlisted[normalizeName(name)], name)
		}
	}
	tree := filesync.NewTreeTransfer(c.command.Context(), c.command.ErrOrStderr())
	for _, name := range slices.Sorted(maps.Keys(digests)) {
		info, isStored := stored[name]
		if similar := unlisted[normalizeName(name)]; !isStored && len(similar) == 1 {
			info, isStored = stored[similar[0]], true
			delete(unlisted, normalizeName(name))
		}
		if !isStored {
			c.recordResult("MISSING", name, explainMissingName(name, unlisted))
		} else if err := tree.StartFile(info.Size, func(ctx context.Context) error { return c.checkFile(ctx, info, name, digests[name]) }); err != nil {
			return tree.Finish(err)
		}
	}
	err := tree.Finish(nil)
	for _, name := range slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(unlisted))...))) {
		if name != listName {
			c.recordResult("UNLISTED", name, "")
		}
	}
	return err
}

// explainMissingName returns the likely cause, if there is one. unlisted holds the stored names without a line, by normal form.
func explainMissingName(name string, unlisted map[string][]string) string {
	if len(unlisted[normalizeName(name)]) > 1 {
		return " (several stored names differ from it only in Unicode normalization or trailing spaces)"
	}
	for rest, hasDirectory := normalizeName(name), true; hasDirectory; {
		if _, rest, hasDirectory = strings.Cut(rest, "/"); len(unlisted[rest]) > 0 {
			return fmt.Sprintf(" (the list has an absolute path or leading directories before the stored %s; remove them)", objectpath.QuoteKey(rest))
		}
	}
	if strings.HasPrefix(name, "/") {
		return " (the list has an absolute path; names must be relative to the prefix)"
	}
	return ""
}

func (c *checksumCommand) checkFile(ctx context.Context, info coset.ObjectInfo, name, expected string) error {
	object, err := c.client.PinVersion(ctx, info.Bucket, info.Key, filesync.WholeObject)
	if err != nil {
		return err
	}
	defer object.Close()
	digest := md5.New()
	if err := filesync.CopyObject(ctx, object, 0, digest, new(filesync.Progress)); err != nil {
		return err
	}
	if hex.EncodeToString(digest.Sum(nil)) == expected {
		c.recordResult("OK", name, "")
	} else {
		c.recordResult("MISMATCH", name, "")
	}
	return nil
}

func (c *checksumCommand) recordResult(result, name, note string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[result]++
	fmt.Fprintf(c.command.OutOrStdout(), "%-8s %s%s\n", result, objectpath.QuoteKey(name), note)
}
