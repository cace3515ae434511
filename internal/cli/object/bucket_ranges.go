package object

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	pinnedRanges   = "pinned"
	unpinnedRanges = "unpinned"
)

func newBucketRangesCommand(flags *base.Flags) *cobra.Command {
	return &cobra.Command{
		Use:   "ranges NAME [pinned|unpinned]",
		Short: "Choose whether S3 gateways keep a download from joining two versions, or show the choice",
		Long: "With pinned, the default, a gateway refuses a range that may continue a read of another version. With unpinned, each\n" +
			"request is a read of its own, as at Amazon: mounts work, but a download that overlaps an overwrite can join two versions.\n" +
			"A change needs the bucket's admin grant.",
		Args: cobra.RangeArgs(1, 2),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			if len(arguments) == 1 {
				info, err := client.StatBucket(command.Context(), arguments[0])
				if err == nil {
					_, err = fmt.Fprintln(command.OutOrStdout(), map[bool]string{false: pinnedRanges, true: unpinnedRanges}[info.HasUnpinnedRanges])
				}
				return err
			}
			state := strings.ToLower(arguments[1])
			if state != pinnedRanges && state != unpinnedRanges {
				return errcode.New(errcode.Invalid, "the state is %q; expected %s or %s", arguments[1], pinnedRanges, unpinnedRanges)
			}
			return client.ConfigureBucket(command.Context(), arguments[0], coset.BucketSettings{HasUnpinnedRanges: new(state == unpinnedRanges)})
		}),
	}
}
