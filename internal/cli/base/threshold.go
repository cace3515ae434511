package base

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/topology"
)

const ThresholdFlag = "local-repair-threshold"

func RegisterThresholdFlag(command *cobra.Command, threshold *int) {
	*threshold = topology.NewConfig(nil).GetLocalRepairThreshold()
	command.Flags().Var((*positiveCount)(threshold), ThresholdFlag, "servers of one group from which its local repairs hide all file bytes: "+
		"12, or with at least 20 groups 6, which sends a third of the bytes and lets 7 such servers learn some ciphertext")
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
