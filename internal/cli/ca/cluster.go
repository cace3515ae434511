// Package ca implements coset cluster, the commands of the certificate authority, which work offline.
package ca

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/provision"
)

// issuerFlags holds the flags of the commands that use the CA.
type issuerFlags struct {
	directory       string
	outputDirectory string
	isDryRun        bool
	options         provision.Options
}

func NewCommand() *cobra.Command {
	cluster := &cobra.Command{
		Use:   "cluster",
		Short: "Issue certificates and sign the cluster configuration, offline",
		Long: `Issue certificates and sign the cluster configuration. These commands use no network.

DIRECTORY/ca holds the root key or a limited key, encrypted with a passphrase: keep it off every server.
The passphrase comes from --passphrase-file, ` + provision.PassphraseFileVariable + `, DIRECTORY/ca.passphrase or the terminal.
Without any of them, a new key gets a random passphrase in ca.passphrase.
New files for servers and labs go to DIRECTORY/servers/NAME and DIRECTORY/clients/NAME.
A changed configuration takes effect with 'coset admin apply-config'.`,
	}
	flags := new(issuerFlags)
	cluster.PersistentFlags().StringVar(&flags.directory, "dir", ".", "`DIRECTORY` that holds ca/")
	cluster.PersistentFlags().StringVar(&flags.options.PassphraseFile, "passphrase-file", "", "`FILE` whose first line is the passphrase of the key in ca/")
	cluster.AddCommand(
		newClusterInitCommand(flags),
		newAddGroupsCommand(flags),
		newAddSparesCommand(flags),
		newRemoveGroupCommand(flags),
		newReplaceServerCommand(flags),
		newReplaceZoneCommand(flags),
		newSetTimingCommand(flags),
		newSetMinDimensionCommand(flags),
		newSetLineageCommand(flags),
		newEndUpgradeCommand(flags),
		newShowClusterCommand(flags),
		newHostsCommand(flags),
		newRequestCommand(flags),
		allowLimitedKey(newEnrolCommand(flags)),
		allowLimitedKey(newSetGrantsCommand(flags)),
		allowLimitedKey(newRenewCommand(flags)),
		allowLimitedKey(newRevokeCommand(flags)),
		newRotateAuthorityCommand(flags),
		newLimitedKeyCommand(flags),
		newSetPassphraseCommand(flags),
		allowLimitedKey(newCertificatesCommand(flags)),
		allowLimitedKey(newUpdateAuthorityCommand(flags)),
	)
	return cluster
}

// limitedKeyAnnotation marks the commands that also work in the directory of a limited key.
const limitedKeyAnnotation = "allows-limited-key"

func allowLimitedKey(command *cobra.Command) *cobra.Command {
	command.Annotations = map[string]string{limitedKeyAnnotation: ""}
	return command
}

// getOptions returns the options with which command opens or creates the CA directory.
func (f *issuerFlags) getOptions(command *cobra.Command) provision.Options {
	options := f.options
	_, options.AllowsLimitedKey = command.Annotations[limitedKeyAnnotation]
	options.AskPassphrase = newPassphrasePrompt(command)
	return options
}

func (f *issuerFlags) getAuthorityDirectory() string {
	return filepath.Join(f.directory, provision.AuthorityDirectoryName)
}

func (f *issuerFlags) getSignedConfigPath() string {
	return filepath.Join(f.getAuthorityDirectory(), config.SignedConfigFileName)
}

// registerCertificateFlags adds the flags of a command that issues certificates.
func (f *issuerFlags) registerCertificateFlags(command *cobra.Command) *cobra.Command {
	flags := command.Flags()
	flags.StringVar(&f.options.RequestDirectory, "requests", "", "`DIRECTORY` with the signing request NAME.csr of each subject")
	flags.StringVar(&f.outputDirectory, "out", "", "`DIRECTORY` for servers/ and clients/ (default --dir)")
	flags.Var((*base.PositiveDuration)(&f.options.Lifetime), "lifetime", "validity of the certificates (default 365d)")
	flags.Lookup("lifetime").DefValue = "0" // The help text omits a zero default.
	return command
}

// registerRecertificationFlags adds the flags of a command that certifies a recorded public key again.
func (f *issuerFlags) registerRecertificationFlags(command *cobra.Command) *cobra.Command {
	command.Flags().BoolVar(&f.options.TrustsLimitedKeys, "trust-limited-keys", false, "accept a lab's public key that another limited key has certified")
	return f.registerCertificateFlags(command)
}

// registerServerFlags adds the flags of a command that adds servers.
func (f *issuerFlags) registerServerFlags(command *cobra.Command) *cobra.Command {
	command.Flags().BoolVar(&f.options.AllowSharedHosts, "allow-shared-hosts", false, "for tests: accept several share indexes on one host, which voids secrecy")
	return f.registerCertificateFlags(command)
}

// newChangeCommand returns a command that opens the CA, calls change and commits the result.
func (f *issuerFlags) newChangeCommand(use, short string, arguments cobra.PositionalArgs, change func(*provision.Issuer, []string) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: arguments, RunE: func(command *cobra.Command, arguments []string) error {
		issuer, err := provision.OpenIssuer(f.getAuthorityDirectory(), f.getOptions(command))
		if err != nil {
			return err
		}
		defer issuer.Close()
		if err := change(issuer, arguments); err != nil {
			return err
		}
		if err := f.commitChanges(command, issuer); err != nil {
			return err
		}
		if issuer.HasPlainKey() && !provision.IsLocalCluster(issuer.GetConfig()) {
			fmt.Fprintln(command.ErrOrStderr(), "Warning: the root key is not encrypted; run 'coset cluster set-passphrase'.")
		}
		if issuer.IsConfigChanged() && !f.isDryRun {
			fmt.Fprintf(command.OutOrStdout(), "Next: coset admin apply-config %s\n", f.getSignedConfigPath())
		} else if issuer.CountCertificates() > 0 && !f.isDryRun {
			fmt.Fprintf(command.OutOrStdout(), "Next: coset admin publish-certificates %s\n", filepath.Join(f.getAuthorityDirectory(), provision.IssuedDirectoryName))
		}
		return nil
	}}
	base.RegisterDryRunFlag(command, &f.isDryRun)
	return command
}

func (f *issuerFlags) commitChanges(command *cobra.Command, issuer *provision.Issuer) error {
	outputDirectory := cmp.Or(f.outputDirectory, f.directory)
	issueVerb, signVerb := "Would issue", "Would sign"
	if !f.isDryRun {
		if err := issuer.Commit(outputDirectory); err != nil {
			return err
		}
		issueVerb, signVerb = "Issued", "Signed"
	}
	if count := issuer.CountCertificates(); count > 0 {
		fmt.Fprintf(command.OutOrStdout(), "%s %d certificate(s) into %s\n", issueVerb, count, outputDirectory)
	}
	if path := issuer.GetStoredPassphrasePath(); path != "" {
		fmt.Fprintf(command.OutOrStdout(), "The key's passphrase is in %s. Store that file apart from ca/ and its copies; without it the key is lost.\n", path)
	}
	if key := issuer.GetLimitedKey(); key != nil && issuer.IsConfigChanged() {
		fmt.Fprintf(command.OutOrStdout(), "%s the revocations of the limited key %s\n", signVerb, key.Name)
	} else if next := issuer.GetConfig(); issuer.IsConfigChanged() {
		fmt.Fprintf(command.OutOrStdout(), "%s configuration %d: %d groups, %d servers, %d revocation(s)\n",
			signVerb, next.Serial, len(next.Groups), next.CountServers(), len(next.Revocations))
	}
	return nil
}
