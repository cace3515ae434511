package ca

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
)

const grantsUsage = "`LIST` such as genomes:read+write,reference:read; BUCKET:admin also creates and deletes it; *:admin operates the cluster"

func newRequestCommand(flags *issuerFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "request NAME",
		Short: "On the machine of a server or lab: make key.pem and NAME.csr in --dir, and print the request",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request, err := provision.CreateRequest(flags.directory, arguments[0])
			if err == nil {
				_, err = command.OutOrStdout().Write(request)
			}
			return err
		},
	}
}

func newEnrolCommand(flags *issuerFlags) *cobra.Command {
	var grants, inventoryPath string
	command := flags.newChangeCommand("enrol {NAME --grants LIST | --inventory FILE}", "Issue certificates to labs", cobra.MaximumNArgs(1),
		func(issuer *provision.Issuer, arguments []string) (err error) {
			entries := make([]provision.ClientEntry, 1)
			switch {
			case inventoryPath != "" && len(arguments) == 0 && grants == "":
				entries, err = provision.ReadClientInventory(inventoryPath)
			case inventoryPath == "" && len(arguments) == 1:
				entries[0], err = provision.ParseClientEntry(arguments[0], grants)
			default:
				err = errcode.New(errcode.Invalid, "give either NAME with --grants, or --inventory")
			}
			if err != nil {
				return err
			}
			return issuer.EnrolClients(entries)
		})
	command.Aliases = []string{"enroll"}
	command.Flags().StringVar(&grants, "grants", "", grantsUsage)
	command.Flags().StringVar(&inventoryPath, "inventory", "", "CSV `FILE` with the columns name and grants")
	command.Flags().BoolVar(&flags.options.MakesPermanent, "permanent", false, "with --lifetime: limit only the certificate, which renewals extend")
	flags.registerCertificateFlags(command).Flags().Lookup("lifetime").Usage = "end the access after this long; 'renew --all' does not extend it"
	return command
}

func newSetGrantsCommand(flags *issuerFlags) *cobra.Command {
	var grants, added, removed, inventoryPath string
	var command *cobra.Command
	command = flags.newChangeCommand("set-grants {NAME {--grants LIST | --add LIST | --remove LIST} | --inventory FILE}",
		"Replace, add or remove a lab's grants; withdrawing one revokes its earlier certificates", cobra.MaximumNArgs(1),
		func(issuer *provision.Issuer, arguments []string) error {
			if (inventoryPath == "") == (len(arguments) == 0) {
				return errcode.New(errcode.Invalid, "give either NAME with --grants, --add or --remove, or --inventory")
			} else if inventoryPath != "" {
				return setInventoryGrants(command.OutOrStdout(), issuer, inventoryPath)
			}
			record, err := issuer.FindRecord(arguments[0])
			if err != nil {
				return err
			}
			now := time.Now()
			addedGrants, err := identity.ParseGrants(added)
			if err == nil && !command.Flags().Changed("grants") {
				grants, err = changeGrants(record.GetGrantsAt(now), addedGrants, removed)
			}
			if err != nil {
				return err
			}
			entry, err := provision.ParseClientEntry(arguments[0], grants)
			if err != nil {
				return err
			}
			next, err := issuer.ChangeGrants(entry, addedGrants, now)
			if err != nil {
				return err
			}
			printGrantChange(command.OutOrStdout(), &record.Peer, next)
			return nil
		})
	command.Flags().StringVar(&grants, "grants", "", grantsUsage)
	command.Flags().StringVar(&added, "add", "", "`LIST` of grants to add")
	command.Flags().StringVar(&removed, "remove", "", "`LIST` of grants to remove")
	command.Flags().StringVar(&inventoryPath, "inventory", "", "CSV `FILE` with the columns name and grants; labs that it omits or leaves unchanged get no certificate")
	command.MarkFlagsOneRequired("grants", "add", "remove", "inventory")
	command.MarkFlagsMutuallyExclusive("grants", "add", "inventory")
	command.MarkFlagsMutuallyExclusive("grants", "remove", "inventory")
	flags.registerRecertificationFlags(command).Flags().Lookup("lifetime").Usage = "end the added grants after this long; the lab keeps its others"
	return command
}

func setInventoryGrants(output io.Writer, issuer *provision.Issuer, path string) error {
	entries, err := provision.ReadClientInventory(path)
	if err != nil {
		return err
	}
	var changes bytes.Buffer
	if err := issuer.SetAllGrants(entries, func(previous, next *identity.Peer) { printGrantChange(&changes, previous, next) }); err != nil {
		return err
	}
	fmt.Fprintf(output, "%sOf %d labs, %d already have their grants.\n", &changes, len(entries), len(entries)-issuer.CountCertificates())
	return nil
}

func printGrantChange(output io.Writer, previous, next *identity.Peer) {
	fmt.Fprintf(output, "Grants of %s: %s\n  gains: %s\n  loses: %s\n  certificate expiry, unchanged: %s\n", next.Name, next.FormatGrants(),
		cmp.Or(next.SubtractGrants(previous).String(), "nothing"), cmp.Or(previous.SubtractGrants(next).String(), "nothing"),
		next.NotAfter.UTC().Format(time.RFC3339))
}

func changeGrants(current identity.Grants, added identity.Grants, removedText string) (string, error) {
	removed, err := identity.ParseGrants(removedText)
	if err != nil {
		return "", err
	}
	changed, err := current.Change(added, removed)
	return changed.String(), err
}

func newRenewCommand(flags *issuerFlags) *cobra.Command {
	var isAll bool
	var command *cobra.Command
	command = flags.newChangeCommand("renew {NAME... | --all}", "Renew certificates of servers and labs, for the same keys unless --requests is given", cobra.ArbitraryArgs,
		func(issuer *provision.Issuer, names []string) (err error) {
			var unextended []provision.Record
			switch {
			case isAll == (len(names) > 0):
				err = errcode.New(errcode.Invalid, "give either names of servers and labs, or --all")
			case isAll:
				if unextended, err = issuer.RenewAll(); issuer.GetLimitedKey() == nil && len(issuer.GetConfig().LimitedKeys) > 0 {
					fmt.Fprintln(command.OutOrStdout(), "The labs of limited keys are left out; renew them with those keys.")
				}
			default:
				unextended, err = issuer.RenewNamed(names)
			}
			if err == nil {
				printUnextendedLabs(command.OutOrStdout(), unextended)
			}
			return err
		})
	command.Flags().BoolVar(&isAll, "all", false, "renew every server and lab, but extend no lab that is revoked, expired or temporary")
	command.Flags().BoolVar(&flags.options.MakesPermanent, "permanent", false, "the named labs are no longer temporary, and later renewals extend them")
	command.MarkFlagsMutuallyExclusive("all", "permanent")
	flags.registerRecertificationFlags(command).Flags().Lookup("lifetime").Usage += "; also extends the temporary labs that are named"
	return command
}

func printUnextendedLabs(output io.Writer, records []provision.Record) {
	for _, record := range records {
		reason := "has temporary access until"
		if time.Now().After(record.NotAfter) {
			reason = "expired at"
		}
		fmt.Fprintf(output, "Not extended: %s %s %s\n", record.Name, reason, record.NotAfter.UTC().Format(time.RFC3339))
	}
	if len(records) > 0 {
		fmt.Fprintln(output, "To extend one: coset cluster renew NAME {--lifetime DURATION | --permanent}")
	}
}

func newRevokeCommand(flags *issuerFlags) *cobra.Command {
	var isForced bool
	command := flags.newChangeCommand("revoke NAME...", "Revoke all certificates issued so far to servers or labs", cobra.MinimumNArgs(1),
		func(issuer *provision.Issuer, names []string) error {
			if isForced {
				return issuer.RevokeUnrecorded(names)
			}
			return issuer.RevokeCertificates(names)
		})
	command.Flags().BoolVar(&isForced, "force", false, "also accept names of which a restored ca/ has no record")
	return command
}

func newRotateAuthorityCommand(flags *issuerFlags) *cobra.Command {
	rotate := &cobra.Command{Use: "rotate-ca", Short: "Replace the CA: begin, renew all certificates, finish"}
	rotate.AddCommand(
		flags.newChangeCommand("begin", "Create a new CA and trust both", cobra.NoArgs,
			func(issuer *provision.Issuer, _ []string) error { return issuer.BeginRotation() }),
		flags.newChangeCommand("finish", "Stop trusting the previous CA", cobra.NoArgs,
			func(issuer *provision.Issuer, _ []string) error { return issuer.FinishRotation() }),
	)
	return rotate
}

func newCertificatesCommand(flags *issuerFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "certificates [NAME...]",
		Short: "List the newest certificate of each server and lab",
		RunE: func(command *cobra.Command, names []string) error {
			flags.options.IsReadOnly = true
			issuer, err := provision.OpenIssuer(flags.getAuthorityDirectory(), flags.getOptions(command))
			if err != nil {
				return err
			}
			defer issuer.Close()
			records, err := issuer.ListRecords(names)
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tKIND\tEXPIRES\tSTATE\tCLAIMS")
			for _, record := range records {
				claims := record.FormatGrants()
				if record.IsTemporary {
					claims += " (temporary)"
				}
				if record.LimitedKeyName != "" {
					claims += " (by " + record.LimitedKeyName + ")"
				}
				if record.Kind == identity.Server {
					claims = fmt.Sprintf("zone %d", record.Zone)
				}
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", record.Name, record.Kind, record.NotAfter.Format(time.DateOnly), record.GetState(), claims)
			}
			return table.Flush()
		},
	}
}
