package object

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/xhit/go-str2duration/v2"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
)

const noExpiry = "never"

func newBucketVersioningCommand(flags *base.Flags) *cobra.Command {
	var expiryText string
	command := &cobra.Command{
		Use:   "versioning NAME [on|off] [--expire-after DURATION]",
		Short: "Keep a bucket's overwritten and deleted versions, or show whether it does",
		Long: "With on, an overwrite or a delete keeps the previous version, which counts for the quota and which coset undelete\n" +
			"restores. With off, the versions that are kept already stay. A change needs the bucket's admin grant.",
		Args: cobra.RangeArgs(1, 2),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			settings, err := parseVersioningSettings(arguments[1:], expiryText, command.Flags().Changed("expire-after"))
			if err != nil {
				return err
			}
			info, err := client.StatBucket(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			if settings == (coset.BucketSettings{}) {
				expiry := noExpiry
				if info.VersionExpiry > 0 {
					expiry = str2duration.String(info.VersionExpiry)
				}
				_, err = fmt.Fprintf(command.OutOrStdout(),
					"versioning:   %s\nexpire after: %s\nkept:         %d versions and delete markers, %d bytes\n",
					info.Versioning, expiry, info.KeptCount, info.KeptSize)
				return err
			}
			if settings.Versioning != nil && *settings.Versioning == coset.VersioningSuspended && info.Versioning == coset.Unversioned {
				settings.Versioning = nil
			}
			return client.ConfigureBucket(command.Context(), info.Name, settings)
		}),
	}
	command.Flags().StringVar(&expiryText, "expire-after", "",
		"destroy a kept version this `DURATION` after its overwrite or delete: 30d, or never")
	return command
}

func parseVersioningSettings(states []string, expiryText string, hasExpiry bool) (settings coset.BucketSettings, err error) {
	knownStates := map[string]coset.Versioning{"on": coset.VersioningEnabled, "off": coset.VersioningSuspended}
	for _, state := range states {
		versioning, isKnown := knownStates[strings.ToLower(state)]
		if settings.Versioning = &versioning; !isKnown {
			return settings, errcode.New(errcode.Invalid, "the state is %q; expected on or off", state)
		}
	}
	if !hasExpiry {
		return settings, nil
	}
	expiry, err := parseExpiry(expiryText)
	settings.VersionExpiry = &expiry
	return settings, err
}

// parseExpiry parses the value of --expire-after. noExpiry gives 0.
func parseExpiry(text string) (expiry time.Duration, err error) {
	if !strings.EqualFold(text, noExpiry) {
		if err := (*base.PositiveDuration)(&expiry).Set(text); err != nil {
			return 0, errcode.New(errcode.Invalid, "--expire-after is %q; %v, or %s", text, err, noExpiry)
		}
	}
	return expiry, nil
}
