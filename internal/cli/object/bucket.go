package object

import (
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
)

func NewBucketCommand(flags *base.Flags) *cobra.Command {
	var options coset.BucketOptions
	create := &cobra.Command{
		Use:   "create [--write-once] NAME",
		Short: "Create a bucket",
		Args:  cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			return client.CreateBucket(command.Context(), arguments[0], options)
		}),
	}
	create.Flags().BoolVar(&options.WriteOnce, "write-once", false, "refuse overwrites, and deletes by anyone but an administrator")
	remove := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete an empty bucket",
		Args:  cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			return client.DeleteBucket(command.Context(), arguments[0])
		}),
	}
	bucket := &cobra.Command{Use: "bucket", Short: "Create, configure and delete buckets"}
	bucket.AddCommand(create, remove, newBucketVersioningCommand(flags), newBucketLifecycleCommand(flags), newBucketRangesCommand(flags), newBucketRetentionCommand(flags))
	return bucket
}
