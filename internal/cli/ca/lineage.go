package ca

import (
	"encoding/json"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/textfile"
)

func newSetLineageCommand(flags *issuerFlags) *cobra.Command {
	return flags.newChangeCommand("set-lineage FILE", "Sign the catalog's voters, as 'coset admin fetch-lineage' has saved them",
		cobra.ExactArgs(1), func(issuer *provision.Issuer, arguments []string) error {
			var file provision.LineageFile
			contents, err := textfile.Read(arguments[0], textfile.MaxSize)
			if err == nil {
				err = json.Unmarshal(contents, &file)
			}
			if err != nil {
				return errcode.New(errcode.Config, "%s is not a file from 'coset admin fetch-lineage': %v", arguments[0], err)
			}
			return issuer.SetLineage(&file)
		})
}

func newEndUpgradeCommand(flags *issuerFlags) *cobra.Command {
	return flags.newChangeCommand("end-upgrade", "Sign the end of the upgrade from release 0.5.0; once it is applied, no server can return to that release",
		cobra.NoArgs, func(issuer *provision.Issuer, _ []string) error { return issuer.EndUpgrade() })
}

func newSetMinDimensionCommand(flags *issuerFlags) *cobra.Command {
	return flags.newChangeCommand("set-min-dimension K", "Refuse writes below dimension K: 39 (the default), 40, or 54 for none while a zone is down",
		cobra.ExactArgs(1), func(issuer *provision.Issuer, arguments []string) error {
			dimension, err := strconv.Atoi(arguments[0])
			if err != nil {
				return errcode.New(errcode.Invalid, "dimension %q is not a number", arguments[0])
			}
			return issuer.SetMinDimension(dimension)
		})
}
