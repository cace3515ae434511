package admin

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

type auditDocument struct {
	Sequence uint64              `json:"sequence"`
	Time     time.Time           `json:"time"`
	Caller   string              `json:"caller"`
	Person   string              `json:"person,omitempty"`
	Action   catalog.AuditAction `json:"action"`
	Bucket   string              `json:"bucket,omitempty"`
	Key      string              `json:"key,omitempty"`
	Detail   string              `json:"detail,omitempty"`
}

func newAuditDocument(record catalog.AuditRecord) auditDocument {
	lab, person := record.SplitCaller()
	return auditDocument{record.Sequence, record.Time.ToTime(), lab, person, record.Action, record.Bucket, record.Key, record.Detail}
}

func (d auditDocument) String() string {
	fields := []string{d.Caller, string(d.Action), d.Detail, d.Bucket}
	if d.Person != "" {
		fields[0] += ":" + d.Person
	}
	if d.Key != "" {
		fields[3] += "/" + d.Key
	}
	line := fmt.Sprintf("%d %s", d.Sequence, d.Time.Format(time.RFC3339))
	for _, field := range fields {
		if field != "" {
			line += " " + objectpath.QuoteKey(field)
		}
	}
	return line
}

func newAuditLogCommand(flags *base.Flags) *cobra.Command {
	var query catalog.AuditQuery
	var since time.Time
	var isJSON bool
	command := &cobra.Command{
		Use:   "audit-log [--json] [BUCKET[/PREFIX]]",
		Short: "Show who read, wrote or deleted what, and the administrators' actions",
		Long: "Print one line per action or denied request: the sequence number, the time in UTC, the caller, the action, the version\n" +
			"or the parameters, and the name. The caller is LAB, or LAB:PERSON if a person has signed in at that lab's gateway.\n" +
			"With a BUCKET, the admin grant on that bucket suffices.",
		Args: cobra.MaximumNArgs(1),
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			query.Caller, query.Action = strings.ToLower(query.Caller), catalog.AuditAction(strings.ToLower(string(query.Action)))
			if query.Action != "" && !slices.Contains(catalog.AuditActions, query.Action) {
				return errcode.New(errcode.Invalid, "--action is %q; expected one of %v", query.Action, catalog.AuditActions)
			}
			if len(arguments) == 1 {
				path := objectpath.Parse(arguments[0])
				query.Bucket, query.KeyPrefix = path.Bucket, path.Key
			}
			if !since.IsZero() {
				query.Since = catalog.Timestamp(since.UnixNano())
			}
			return base.PrintListing(command.OutOrStdout(), isJSON, listAuditRecords(command.Context(), cluster.Catalog, query, flags.Timeout), newAuditDocument)
		}),
	}
	command.Flags().Var((*base.PastTime)(&since), "since", "only records after this `TIME`: "+base.PastTimeUsage)
	command.Flags().Uint64Var(&query.AfterSequence, "after", 0, "only records after this `SEQUENCE` number, for incremental export")
	command.Flags().StringVar(&query.Caller, "lab", "", "only the actions of this lab")
	command.Flags().StringVar(&query.Person, "person", "", "only the actions of this person, as `ISSUER#SUBJECT`")
	command.Flags().StringVar((*string)(&query.Action), "action", "", "only this action, such as read, stat, list, write, delete or denied")
	command.Flags().BoolVar(&isJSON, "json", false, "print a JSON array, with one element per line")
	return command
}

func newConfirmAuditExportCommand(flags *base.Flags) *cobra.Command {
	return &cobra.Command{
		Use:   "confirm-audit-export SEQUENCE",
		Short: "Record that the audit log is saved up to SEQUENCE, so that doctor warns only of later records",
		Args:  cobra.ExactArgs(1),
		RunE: base.RunWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			sequence, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return errcode.New(errcode.Invalid, "SEQUENCE is %q; expected the sequence number of the last exported record", arguments[0])
			}
			return cluster.Catalog.ConfirmAuditExport(command.Context(), sequence)
		}),
	}
}

func listAuditRecords(ctx context.Context, client *catalogclient.Client, query catalog.AuditQuery, pageTimeout time.Duration) iter.Seq2[catalog.AuditRecord, error] {
	return func(yield func(catalog.AuditRecord, error) bool) {
		for page := (&catalog.AuditPage{IsTruncated: true}); page.IsTruncated; query.AfterSequence = page.NextAfterSequence {
			pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
			var err error
			page, err = client.ListAuditRecords(pageContext, query)
			cancel()
			if err != nil {
				yield(catalog.AuditRecord{}, err)
				return
			}
			for _, record := range page.Records {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}
