package tagging

import (
	"cmp"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
	"github.com/tinmoor/coset/internal/search"
)

// termsFlag is a flag value that takes one literal NAME=VALUE or NAME each time.
type termsFlag []search.Term

func (f *termsFlag) String() string { return "" }

func (f *termsFlag) Type() string { return "term" }

func (f *termsFlag) Set(text string) error {
	term := search.ParseTerm(text)
	if *f = append(*f, term); term.Name == "" {
		return errcode.New(errcode.Invalid, "expected NAME=VALUE, or NAME for any value")
	}
	return nil
}

// selection holds the flags by which find and expire select objects.
type selection struct {
	search.Query
	hasNoIndex bool
}

func (s *selection) registerFlags(command *cobra.Command) {
	set := command.Flags()
	set.Var((*termsFlag)(&s.Tags), "tag", "require the tag `NAME=VALUE`, or NAME with any value; repeat it for more")
	set.Var((*termsFlag)(&s.Metadata), "metadata", "require the metadata `NAME=VALUE`, or NAME; x-amz-meta- and the name's letter case are ignored")
	set.Var((*base.PastTime)(&s.ModifiedBefore), "older-than", "require a write before `TIME`: "+base.PastTimeUsage)
	set.StringVar(&s.IndexDirectory, "index", "", "`DIRECTORY` of the encrypted index (default coset/find in the user's cache directory)")
	set.BoolVar(&s.hasNoIndex, "no-index", false, "keep nothing on disk, and so read every object again")
	command.MarkFlagsMutuallyExclusive("index", "no-index")
}

// newSearchRun returns a RunE whose client leaves the garbage collector alone, because the index may exceed the client's memory limit.
func newSearchRun(flags *base.Flags, run func(*cobra.Command, *coset.Client, objectpath.Path) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		client, err := flags.OpenClient(command.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		return run(command, client, objectpath.Parse(arguments[0]))
	}
}

func (s *selection) findMatches(command *cobra.Command, client *coset.Client, bucket, prefix string) ([]search.Match, error) {
	s.Bucket, s.Prefix, s.Warn = bucket, prefix, func(err error) { command.PrintErrln("coset: warning:", err) }
	if s.IndexDirectory == "" && !s.hasNoIndex {
		if parent, err := os.UserCacheDir(); err != nil {
			command.PrintErrf("coset: warning: no index is kept, because %v; pass --index\n", err)
		} else {
			s.IndexDirectory = filepath.Join(parent, "coset", "find")
		}
	}
	return search.Find(command.Context(), client, s.Query)
}

type matchDocument struct {
	Bucket     string    `json:"bucket"`
	Size       int64     `json:"size"`
	ModifiedAt time.Time `json:"modified_at"`
	Version    string    `json:"version"`
	Key        string    `json:"key"`
}

func (d matchDocument) String() string { return objectpath.Path{Bucket: d.Bucket, Key: d.Key}.String() }

func NewFindCommand(flags *base.Flags) *cobra.Command {
	var s selection
	var isJSON bool
	command := &cobra.Command{
		Use:   "find BUCKET[/PREFIX] [--tag NAME=VALUE] [--metadata NAME=VALUE]",
		Short: "Search the sealed tags and metadata of the keys that start with a prefix",
		Long: "Print BUCKET/KEY for each object that satisfies all conditions, as rm --keys-from reads it. It needs the read grant.\n" +
			"The first search reads every object's tags or metadata on this machine. Later ones read only what has changed, and\n" +
			"are never stale. The index holds keyed hashes, is encrypted under the client's private key, and may be deleted at any time.\n" +
			"If an object cannot be read, the other matches are printed and the exit code is not 0.",
		Args: cobra.ExactArgs(1),
		RunE: newSearchRun(flags, func(command *cobra.Command, client *coset.Client, path objectpath.Path) error {
			matches, searchErr := s.findMatches(command, client, path.Bucket, path.Key)
			if searchErr != nil && len(matches) == 0 {
				return searchErr
			}
			entries := func(yield func(search.Match, error) bool) {
				for index, match := range matches {
					if (isJSON || index == 0 || match.Key != matches[index-1].Key) && !yield(match, nil) {
						return
					}
				}
			}
			return cmp.Or(base.PrintListing(command.OutOrStdout(), isJSON, entries, func(match search.Match) matchDocument {
				return matchDocument{path.Bucket, match.Size, match.ModifiedAt, match.Version.String(), match.Key}
			}), searchErr)
		}),
	}
	s.registerFlags(command)
	command.Flags().BoolVar(&s.IncludesKeptVersions, "versions", false, "also search the kept versions, which lists the prefix each time")
	command.Flags().BoolVar(&isJSON, "json", false, "print a JSON array, with one element per version")
	return command
}
