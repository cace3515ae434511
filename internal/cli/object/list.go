package object

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

type objectDocument struct {
	Bucket     string         `json:"bucket"`
	Size       int64          `json:"size"`
	ModifiedAt time.Time      `json:"modified_at"`
	Version    string         `json:"version"`
	PartCount  int            `json:"part_count"`
	Metadata   coset.Metadata `json:"metadata,omitempty"`
	Tags       coset.Tags     `json:"tags,omitempty"`
	lockDocument
	Key string `json:"key"`
}

type bucketDocument struct {
	CreatedAt   time.Time `json:"created_at"`
	ObjectCount int64     `json:"object_count"`
	Size        int64     `json:"size"`
	WriteOnce   bool      `json:"write_once"`
	Versioning  string    `json:"versioning"`
	KeptSize    int64     `json:"kept_size"`
	Name        string    `json:"name"`
}

func newObjectDocument(info coset.ObjectInfo) objectDocument {
	return objectDocument{
		Bucket: info.Bucket, Key: info.Key, Size: info.Size, ModifiedAt: info.ModifiedAt, Version: info.Version.String(), PartCount: info.PartCount,
		lockDocument: newLockDocument(info.Lock),
	}
}

func (d objectDocument) String() string {
	return formatListLine(d.ModifiedAt.Format(time.RFC3339), d.Size, d.Key)
}

func (d bucketDocument) String() string {
	return formatListLine(d.CreatedAt.Format(time.RFC3339), d.Size, d.Name)
}

func formatListLine(timestamp string, size int64, name string) string {
	return fmt.Sprintf("%s %13d %s", timestamp, size, objectpath.QuoteKey(name))
}

func NewListCommand(flags *base.Flags) *cobra.Command {
	var isJSON, isReducedOnly, includesVersions bool
	command := &cobra.Command{
		Use:   "ls [--json] [--reduced | --versions] [BUCKET[/PREFIX]]",
		Short: "List the buckets, or the keys that start with a prefix",
		Long:  "Print one line per bucket or key: the time in UTC, the size in bytes and the name.",
		Args:  cobra.MaximumNArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			if len(arguments) == 1 {
				path, list := objectpath.Parse(arguments[0]), client.ListAll
				if includesVersions {
					versions := client.ListAllVersions(command.Context(), path.Bucket, path.Key)
					return base.PrintListing(command.OutOrStdout(), isJSON, versions, newListedVersionDocument)
				}
				if isReducedOnly {
					list = client.ListReduced
				}
				return base.PrintListing(command.OutOrStdout(), isJSON, list(command.Context(), path.Bucket, path.Key), newObjectDocument)
			}
			if isReducedOnly || includesVersions {
				return errcode.New(errcode.Invalid, "--reduced and --versions need a BUCKET")
			}
			buckets, err := client.ListBuckets(command.Context())
			if err != nil {
				return err
			}
			entries := func(yield func(coset.BucketInfo, error) bool) {
				for index := 0; index < len(buckets) && yield(buckets[index], nil); index++ {
				}
			}
			return base.PrintListing(command.OutOrStdout(), isJSON, entries, func(b coset.BucketInfo) bucketDocument {
				return bucketDocument{
					Name: b.Name, CreatedAt: b.CreatedAt, ObjectCount: b.ObjectCount, Size: b.Size, WriteOnce: b.WriteOnce,
					Versioning: b.Versioning.String(), KeptSize: b.KeptSize,
				}
			})
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print a JSON array, with one element per line")
	command.Flags().BoolVar(&isReducedOnly, "reduced", false, "list only the keys that are stored below the full dimension")
	command.Flags().BoolVar(&includesVersions, "versions", false, "also list kept versions and delete markers, each with its ID and state")
	command.MarkFlagsMutuallyExclusive("reduced", "versions")
	return command
}
