package object

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

const lockVersionUsage = "change the version with this `ID`, from ls --versions, instead of the current one"

// lockDocument is a version's lock in JSON.
type lockDocument struct {
	Mode         string    `json:"retention_mode,omitempty"`
	Until        time.Time `json:"retain_until,omitzero"`
	HasLegalHold bool      `json:"legal_hold,omitempty"`
	IsWithdrawn  bool      `json:"withdrawn,omitempty"`
}

func newLockDocument(lock coset.Lock) lockDocument {
	document := lockDocument{Until: lock.Until, HasLegalHold: lock.HasLegalHold, IsWithdrawn: lock.IsWithdrawn}
	if lock.Mode != 0 {
		document.Mode = lock.Mode.String()
	}
	return document
}

// NewRetentionCommand returns the command and its subcommand.
func NewRetentionCommand(flags *base.Flags) *cobra.Command {
	var untilText string
	var version base.VersionFlag
	set := &cobra.Command{
		Use:   "set BUCKET/KEY --until TIME [--version ID]",
		Short: "Lock a version until a date",
		Long: "Until TIME nobody can delete, purge, expire or rewrite the version, or shorten the date. This cannot be undone.\n" +
			"It needs the bucket's admin grant, and versioning, which then stays on for good.",
		Args: cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			until, isValid := base.ParseTime(untilText)
			if !isValid {
				return errcode.New(errcode.Invalid, "--until is %q; expected a date before 2200 such as 2037-01-31, which is 00:00 UTC, or 2037-01-31T14:00:00Z", untilText)
			}
			change := coset.LockChange{Version: coset.VersionID(version), Retention: &coset.Retention{Mode: coset.ComplianceMode, Until: until}}
			return setLock(command, client, arguments[0], change)
		}),
	}
	set.Flags().StringVar(&untilText, "until", "", "end of the lock, as a date or an RFC 3339 `TIME`")
	set.Flags().Var(&version, "version", lockVersionUsage)
	base.RequireFlags(set, "until")
	command := &cobra.Command{Use: "retention", Short: "Lock versions until a date"}
	command.AddCommand(set)
	return command
}

// NewLegalHoldCommand returns the command.
func NewLegalHoldCommand(flags *base.Flags) *cobra.Command {
	var version base.VersionFlag
	command := &cobra.Command{
		Use:   "legal-hold on|off BUCKET/KEY [--version ID]",
		Short: "Lock a version without a date, or end that",
		Long: "While the hold is on, nobody can delete, purge, expire or rewrite the version.\n" +
			"It needs the bucket's admin grant, and versioning, which then stays on for good.",
		Args: cobra.ExactArgs(2),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			hasLegalHold, isKnown := map[string]bool{"on": true, "off": false}[strings.ToLower(arguments[0])]
			if !isKnown {
				return errcode.New(errcode.Invalid, "the state is %q; expected on or off", arguments[0])
			}
			return setLock(command, client, arguments[1], coset.LockChange{Version: coset.VersionID(version), HasLegalHold: &hasLegalHold})
		}),
	}
	command.Flags().Var(&version, "version", lockVersionUsage)
	return command
}

func setLock(command *cobra.Command, client *coset.Client, pathText string, change coset.LockChange) error {
	path := objectpath.Parse(pathText)
	if err := path.RequireKey(); err != nil {
		return err
	}
	info, err := client.SetLock(command.Context(), path.Bucket, path.Key, change)
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "version %s of %s: %s\n", info.Version, path, info.Lock)
	}
	return err
}

func newBucketRetentionCommand(flags *base.Flags) *cobra.Command {
	setting, isOff := coset.DefaultRetention{Mode: coset.ComplianceMode}, false
	command := &cobra.Command{
		Use:   "retention NAME [--days N | --years N | --off]",
		Short: "Lock each new version of a bucket for a period, or show the period",
		Long: "The period starts at each write, and nobody can shorten it afterwards. A change affects only later writes.\n" +
			"It needs the bucket's admin grant, and versioning, which then stays on for good.",
		Args: cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			if command.Flags().Changed("days") || command.Flags().Changed("years") {
				return client.ConfigureBucket(command.Context(), arguments[0], coset.BucketSettings{DefaultRetention: &setting})
			}
			info, err := client.StatBucket(command.Context(), arguments[0])
			if err == nil && isOff && info.HasLocks {
				err = client.ConfigureBucket(command.Context(), info.Name, coset.BucketSettings{DefaultRetention: new(coset.DefaultRetention)})
			} else if err == nil && !isOff {
				_, err = fmt.Fprintln(command.OutOrStdout(), info.DefaultRetention)
			}
			return err
		}),
	}
	command.Flags().IntVar(&setting.DayCount, "days", 0, "lock for `N` days")
	command.Flags().IntVar(&setting.YearCount, "years", 0, "lock for `N` years, at most 100")
	command.Flags().BoolVar(&isOff, "off", false, "give later versions no lock")
	command.MarkFlagsMutuallyExclusive("days", "years", "off")
	return command
}
