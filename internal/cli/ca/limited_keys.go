package ca

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
)

func newLimitedKeyCommand(flags *issuerFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "limited-key",
		Short: "Let another key enrol, renew and revoke labs for named buckets, so that the root key stays offline",
		Long: `A limited key has a directory of its own, in which enrol, set-grants, renew, revoke, certificates, update-ca and
set-passphrase work as with the root key. Its holder can read its buckets. It cannot certify a server, *, operate, audit
or another bucket, and it does not cover a lab to which the root key has given such a grant. Its labs need release 0.5.0.

Each directory knows only its own changes. 'coset admin fetch-config' and 'coset cluster update-ca' bring it the others'.`,
	}
	var keyDirectory string
	add := newKeyScopeCommand(flags, "add NAME --labs LIST --grants LIST", "Create a limited key and its directory",
		func(issuer *provision.Issuer, name string, scope provision.KeyScope) error {
			return issuer.AddLimitedKey(name, scope, cmp.Or(keyDirectory, filepath.Join(flags.directory, "limited-keys", name)))
		})
	add.Flags().StringVar(&keyDirectory, "out", "", "`DIRECTORY` for the key's ca/ (default limited-keys/NAME in --dir)")
	add.Flags().Lookup("lifetime").Usage += " (default 1095d)"
	base.RequireFlags(flags.registerNewPassphraseFlag(add), "labs", "grants")
	extend := newKeyScopeCommand(flags, "extend NAME", "Add labs, grants or time to a limited key", (*provision.Issuer).ExtendLimitedKey)
	extend.MarkFlagsOneRequired("labs", "grants", "lifetime")
	remove := flags.newChangeCommand("remove NAME", "End a limited key and all its certificates", cobra.ExactArgs(1),
		func(issuer *provision.Issuer, arguments []string) error {
			return issuer.RemoveLimitedKey(strings.ToLower(arguments[0]))
		})
	remove.Long = `End a limited key and all its certificates. Run 'coset cluster update-ca' first, so that its revocations stay.
To discard those of a stolen key instead, apply the result with --force.

To replace a key without an outage, add its successor with --allow-overlap, and before the removal run
'renew --all --trust-limited-keys' with that, and publish the result.`
	command.AddCommand(add, extend, remove)
	return command
}

func newKeyScopeCommand(flags *issuerFlags, use, short string, change func(*provision.Issuer, string, provision.KeyScope) error) *cobra.Command {
	var scope provision.KeyScope
	var labs, grants string
	var command *cobra.Command
	command = flags.newChangeCommand(use, short, cobra.ExactArgs(1), func(issuer *provision.Issuer, arguments []string) error {
		var labsErr, grantsErr error
		scope.Labs, labsErr = identity.ParseLabPatterns(labs)
		scope.Grants, grantsErr = identity.ParseGrantPatterns(grants)
		if err := errors.Join(labsErr, grantsErr); err != nil {
			return err
		}
		name := strings.ToLower(arguments[0])
		if err := change(issuer, name, scope); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), identity.DescribeLimitedKey(issuer.GetConfig().FindLimitedKey(name)))
		return nil
	})
	command.Flags().StringVar(&labs, "labs", "", "`LIST` of labs' names or prefixes, such as cardiology,onc-*; * means all")
	command.Flags().StringVar(&grants, "grants", "", "`LIST` of the most that it may grant, such as reference:read,onc-*:admin")
	command.Flags().BoolVar(&scope.AllowsOverlap, "allow-overlap", false, "accept labs that another limited key covers, and that either can then replace or revoke")
	command.Flags().Var((*base.PositiveDuration)(&flags.options.Lifetime), "lifetime", "validity of the key from now")
	command.Flags().Lookup("lifetime").DefValue = "0" // The help text omits a zero default.
	return command
}
