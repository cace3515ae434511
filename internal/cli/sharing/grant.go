// Package sharing implements the command grant.
package sharing

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/objectpath"
)

// NewGrantCommand returns the command and its subcommands.
func NewGrantCommand(flags *base.Flags) *cobra.Command {
	command := &cobra.Command{Use: "grant", Short: "Share part of a bucket with another lab"}
	command.AddCommand(newCreateCommand(flags), newListCommand(flags), newRevokeCommand(flags))
	return command
}

func newCreateCommand(flags *base.Flags) *cobra.Command {
	var recipient, actionsText string
	var trustsLimitedKeys bool
	var lifetime base.PositiveDuration
	command := &cobra.Command{
		Use:   "create BUCKET/PREFIX --to LAB --actions read[,list,write] --expires DURATION",
		Short: "Give another lab access to the keys below a prefix, and print the grant's ID",
		Long: "Sign a grant with your own key. It needs the bucket's admin grant, and ends if you lose that.\n" +
			"PREFIX A covers the key A and the keys below A/, also later ones, and never AB. BUCKET alone covers every key.\n" +
			"read fetches current versions, list shows the keys, and write stores and deletes them. None includes another.",
		Args: cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			actions, err := grant.ParseActions(actionsText)
			if err != nil {
				return fmt.Errorf("--actions: %w", err)
			}
			path := objectpath.Parse(arguments[0])
			if strings.HasSuffix(path.Key, "*") {
				return errcode.New(errcode.Invalid, "PREFIX is plain text; remove the * at its end")
			}
			given := coset.Grant{
				Bucket: path.Bucket, Prefix: path.Key, Recipient: strings.ToLower(recipient), Actions: actions,
				ExpiresAt: time.Now().Add(time.Duration(lifetime)), TrustsLimitedKeys: trustsLimitedKeys,
			}
			id, err := client.CreateGrant(command.Context(), given)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "granted %s on %s to %s until %s with ID %s\n",
				actions, path, given.Recipient, given.ExpiresAt.UTC().Format(time.RFC3339), id)
			return err
		}),
	}
	command.Flags().StringVar(&recipient, "to", "", "name of the `LAB`, exactly as in its certificate")
	command.Flags().StringVar(&actionsText, "actions", "", "`LIST` of read, list and write, separated by commas")
	command.Flags().Var(&lifetime, "expires", "`DURATION` of the grant, such as 30d; at most 10 years")
	command.Flags().BoolVar(&trustsLimitedKeys, "trust-limited-keys", false, "accept that whoever enrols LAB with a limited key for other buckets can use the grant")
	base.RequireFlags(command, "to", "actions", "expires")
	return command
}

type grantDocument struct {
	ID        string    `json:"id"`
	State     string    `json:"state"`
	Recipient string    `json:"to"`
	Actions   string    `json:"actions"`
	ExpiresAt time.Time `json:"expires_at"`
	Creator   string    `json:"created_by"`
	CreatedAt time.Time `json:"created_at"`
	Bucket    string    `json:"bucket"`
	Prefix    string    `json:"prefix"`
}

func newGrantDocument(info coset.GrantInfo) grantDocument {
	state := "void"
	switch {
	case info.InForce:
		state = "active"
	case info.Revoked:
		state = "revoked"
	case time.Now().After(info.ExpiresAt):
		state = "expired"
	}
	return grantDocument{info.ID.String(), state, info.Recipient, info.Actions.String(), info.ExpiresAt, info.Creator, info.CreatedAt, info.Bucket, info.Prefix}
}

func (d grantDocument) String() string {
	return fmt.Sprintf("%s %s %s %s %s %s", d.ID, d.State, d.Recipient, d.Actions, d.ExpiresAt.Format(time.RFC3339), objectpath.Path{Bucket: d.Bucket, Key: d.Prefix})
}

func newListCommand(flags *base.Flags) *cobra.Command {
	var isJSON, includesEnded bool
	command := &cobra.Command{
		Use:   "list [--json] [--all] BUCKET",
		Short: "List a bucket's grants, or as a recipient your own",
		Long: "Print one line per grant: the ID, the state, the lab, the actions, the expiry and the prefix.\n" +
			"A grant is void while its creator is no administrator of the bucket, after the lab's key was revoked,\n" +
			"and if the lab has come under a limited key that the grant does not trust.",
		Args: cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			bucket, err := parseBucket(arguments[0])
			if err != nil {
				return err
			}
			grants := func(yield func(coset.GrantInfo, error) bool) {
				for info, err := range client.ListGrants(command.Context(), bucket) {
					hasEnded := err == nil && (info.Revoked || !info.InForce && time.Now().After(info.ExpiresAt))
					if (includesEnded || !hasEnded) && !yield(info, err) {
						return
					}
				}
			}
			return base.PrintListing(command.OutOrStdout(), isJSON, grants, newGrantDocument)
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print a JSON array, with one element per line")
	command.Flags().BoolVar(&includesEnded, "all", false, "also list revoked and expired grants, until a day after their expiry")
	return command
}

func newRevokeCommand(flags *base.Flags) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke BUCKET ID",
		Short: "End a grant, also for running transfers",
		Long:  "End a grant. The command returns once it works nowhere, and no restore of the catalog can bring it back. After exit code 4, repeat it.",
		Args:  cobra.ExactArgs(2),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			bucket, err := parseBucket(arguments[0])
			if err != nil {
				return err
			}
			id, err := grant.ParseID(arguments[1])
			if err != nil {
				return err
			}
			return client.RevokeGrant(command.Context(), bucket, id)
		}),
	}
}

func parseBucket(argument string) (string, error) {
	path := objectpath.Parse(argument)
	if path.Key != "" {
		return "", errcode.New(errcode.Invalid, "%q has a prefix; expected only a BUCKET", argument)
	}
	return path.Bucket, coset.ValidateBucketName(path.Bucket)
}
