package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/session"
)

func newQuotaCommand(flags *sharedFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "quota LAB SIZE|none",
		Short: "Limit the file bytes of a lab's objects and unfinished uploads",
		Args:  cobra.ExactArgs(2),
		RunE: runWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			var quota config.ByteSize
			if !strings.EqualFold(arguments[1], "none") {
				if err := quota.Set(arguments[1]); err != nil {
					return errcode.New(errcode.Invalid, "the quota must be a size or none: %w", err)
				}
				if quota == 0 {
					return errcode.New(errcode.Invalid, "quota %q is not positive; none removes a quota", arguments[1])
				}
			}
			return cluster.Catalog.SetQuota(command.Context(), strings.ToLower(arguments[0]), int64(quota))
		}),
	}
}
