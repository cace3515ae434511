package ca

import (
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/provision"
)

func newSetThresholdCommand(flags *issuerFlags) *cobra.Command {
	var threshold int
	command := flags.newChangeCommand("set-threshold", "Change the threshold of local repair", cobra.NoArgs,
		func(issuer *provision.Issuer, _ []string) error { return issuer.SetLocalRepairThreshold(threshold) })
	base.RegisterThresholdFlag(command, &threshold)
	base.RequireFlags(command, base.ThresholdFlag)
	return command
}
