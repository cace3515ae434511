package cli

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

const thresholdFlag = "local-repair-threshold"

func registerThresholdFlag(command *cobra.Command, threshold *int) {
	*threshold = topology.NewConfig(nil).GetLocalRepairThreshold()
	command.Flags().Var((*positiveCount)(threshold), thresholdFlag, "servers of one group from which its local repairs hide all file bytes: "+
		"12, or with at least 20 groups 6, which sends a third of the bytes and lets 7 such servers learn some ciphertext")
}

func newSetThresholdCommand(flags *issuerFlags) *cobra.Command {
	var threshold int
	command := flags.newChangeCommand("set-threshold", "Change the threshold of local repair", cobra.NoArgs,
		func(issuer *provision.Issuer, _ []string) error { return issuer.SetLocalRepairThreshold(threshold) })
	registerThresholdFlag(command, &threshold)
	requireFlags(command, thresholdFlag)
	return command
}

// positiveCount is a flag value that refuses zero, which the configuration would take for the default.
type positiveCount int

func (c *positiveCount) Set(text string) error {
	count, err := strconv.Atoi(text)
	if err != nil || count <= 0 {
		return errors.New("expected a positive number")
	}
	*c = positiveCount(count)
	return nil
}

func (c *positiveCount) String() string { return strconv.Itoa(int(*c)) }

func (c *positiveCount) Type() string { return "N" }
