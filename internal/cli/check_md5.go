package cli

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/textfile"
)

const maxChecksumListSize = 256 << 20

var (
	// gnuLinePattern matches "DIGEST  NAME" and "DIGEST *NAME". A leading backslash marks an escaped name.
	gnuLinePattern = regexp.MustCompile(`^(\\?)([0-9a-fA-F]{32})(?: [ *]|[ \t])(.+)$`)
	bsdLinePattern = regexp.MustCompile(`^(\\?)MD5 ?\((.+)\) ?= ([0-9a-fA-F]{32})$`)
	nameEscapes    = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
)

// parseChecksumList returns the digests of a list in the format of md5sum, by relative name. Any other line is an error.
func parseChecksumList(text string) (map[string]string, error) {
	digests := map[string]string{}
	for index, line := range strings.Split(text, "\n") {
		var escape, digest, name string
		if match := gnuLinePattern.FindStringSubmatch(line); match != nil {
			escape, digest, name = match[1], match[2], match[3]
		} else if match := bsdLinePattern.FindStringSubmatch(line); match != nil {
			escape, name, digest = match[1], match[2], match[3]
		} else if strings.TrimSpace(line) == "" || strings.HasPrefix(line, "#") {
			continue
		} else {
			return nil, fmt.Errorf("line %d is not 32 hexadecimal digits, a space and a file name", index+1)
		}
		if escape != "" {
			name = nameEscapes.Replace(name)
		} else {
			name = strings.ReplaceAll(name, `\`, "/") // md5sum escapes a backslash in a name, so this one is from Windows.
		}
		name, digest = path.Clean(name), strings.ToLower(digest)
		if previous := digests[name]; previous != "" && previous != digest {
			return nil, fmt.Errorf("line %d gives %s a second, different MD5", index+1, quoteKey(name))
		}
		digests[name] = digest
	}
	if len(digests) == 0 {
		return nil, errors.New("it lists no file")
	}
	return digests, nil
}

type checksumCommand struct {
	allowsUnlisted bool
	client         *coset.Client
	command        *cobra.Command

	mutex sync.Mutex
	// unchecked holds the digests of the listed files that have not been found yet.
	unchecked map[string]string
	counts    map[string]int
}

func newCheckMD5Command(flags *sharedFlags) *cobra.Command {
	c := &checksumCommand{counts: map[string]int{}}
	command := &cobra.Command{
		Use:   "check-md5 LIST BUCKET/PREFIX",
		Short: "Compare the files under PREFIX/ with a sequencer's list in the format of md5sum",
		Long: "Read every listed file and compute its MD5. Print OK, MISMATCH, MISSING or UNLISTED for each name.\n" +
			"The exit code is 0 only if every listed file matches and, apart from the list itself, every stored file is listed.",
		Args: cobra.ExactArgs(2),
		RunE: flags.runWithClient(c.run),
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
	if c.unchecked, err = parseChecksumList(string(text)); err != nil {
		return errcode.New(errcode.Invalid, "MD5 list %s: %w", arguments[0], err)
	}
	listedCount := len(c.unchecked)
	err = visitKeys(command, client, parseRemotePath(arguments[1]), func(ctx context.Context, info coset.ObjectInfo, name string) error {
		c.mutex.Lock()
		expected, isListed := c.unchecked[name]
		delete(c.unchecked, name)
		c.mutex.Unlock()
		if isListed {
			return c.checkFile(ctx, info, name, expected)
		}
		if !isDirectoryMarker(info) && name != filepath.Base(arguments[0]) {
			c.recordResult("UNLISTED", name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(c.unchecked)) {
		c.recordResult("MISSING", name)
	}
	summary := fmt.Sprintf("%d of %d listed files match, %d differ and %d are missing; %d stored files are not listed and were not checked",
		c.counts["OK"], listedCount, c.counts["MISMATCH"], c.counts["MISSING"], c.counts["UNLISTED"])
	if c.counts["OK"] != listedCount || c.counts["UNLISTED"] > 0 && !c.allowsUnlisted {
		return errors.New(summary)
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), summary)
	return err
}

func (c *checksumCommand) checkFile(ctx context.Context, info coset.ObjectInfo, name, expected string) error {
	object, err := c.client.PinVersion(ctx, info.Bucket, info.Key, wholeObject)
	if err != nil {
		return err
	}
	defer object.Close()
	digest := md5.New()
	if err := newDownload(ctx, object, 0, object.GetInfo().Size, new(progress))(digest); err != nil {
		return err
	}
	if hex.EncodeToString(digest.Sum(nil)) == expected {
		c.recordResult("OK", name)
	} else {
		c.recordResult("MISMATCH", name)
	}
	return nil
}

func (c *checksumCommand) recordResult(result, name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[result]++
	fmt.Fprintf(c.command.OutOrStdout(), "%-8s %s\n", result, quoteKey(name))
}
