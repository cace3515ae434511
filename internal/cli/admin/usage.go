package admin

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/objectpath"
)

// usageDocument is catalog.Usage with the names of the JSON output.
type usageDocument struct {
	Lab         string `json:"lab"`
	QuotaBytes  int64  `json:"quota_bytes"`
	ObjectCount int64  `json:"object_count"`
	ObjectBytes int64  `json:"object_bytes"`
	UploadCount int64  `json:"upload_count"`
	UploadBytes int64  `json:"upload_bytes"`
}

func newUsageCommand(flags *base.Flags) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "usage [--json]",
		Short: "Show each lab's objects, unfinished uploads and quota",
		Long:  "Show each lab's objects, unfinished uploads and quota. Without the operate grant, show only the caller's.",
		Args:  cobra.NoArgs,
		RunE: base.RunWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			labs, err := cluster.Catalog.ListUsage(command.Context())
			if err != nil {
				return err
			}
			if !isJSON {
				return printUsage(command.OutOrStdout(), labs)
			}
			documents := make([]usageDocument, len(labs))
			for index, usage := range labs {
				documents[index] = usageDocument(usage)
			}
			return base.PrintJSON(command.OutOrStdout(), documents)
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print a JSON array; a quota of 0 means none")
	return command
}

func printUsage(output io.Writer, labs []catalog.Usage) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "LAB\tOBJECTS\tOBJECT BYTES\tUPLOADS\tUPLOAD BYTES\tQUOTA")
	for _, usage := range labs {
		quota := "none"
		if usage.QuotaBytes > 0 {
			quota = fmt.Sprintf("%s (%.0f%% used)", health.FormatBytes(usage.QuotaBytes), 100*float64(usage.ObjectBytes+usage.UploadBytes)/float64(usage.QuotaBytes))
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%s\t%s\n",
			objectpath.QuoteKey(usage.Lab), usage.ObjectCount, health.FormatBytes(usage.ObjectBytes), usage.UploadCount, health.FormatBytes(usage.UploadBytes), quota)
	}
	return table.Flush()
}
