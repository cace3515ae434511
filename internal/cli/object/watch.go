package object

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

type changeDocument struct {
	Time    time.Time        `json:"time"`
	Event   coset.ChangeKind `json:"event"`
	Cursor  coset.Cursor     `json:"cursor"`
	Size    int64            `json:"size"`
	Version string           `json:"version"`
	Bucket  string           `json:"bucket"`
	Key     string           `json:"key"`
}

// watcher is one run of watch.
type watcher struct {
	objectpath.Path
	isJSON, includesAll, stopsAtEnd bool
	// cursor follows the last printed page.
	cursor coset.Cursor
}

func NewWatchCommand(flags *base.Flags) *cobra.Command {
	w := new(watcher)
	command := &cobra.Command{
		Use:   "watch [--json] [--after CURSOR] BUCKET[/PREFIX]",
		Short: "Print each write and delete of the keys that start with a prefix, in commit order",
		Long: "Print one line per change until interrupted: the time in UTC, write or delete, the cursor, the size and the key.\n" +
			"A rename is a delete and a write. It needs the read or list grant.\n" +
			"--after continues behind a line's cursor, for at least 7 days. If the changes since then are unknown, as after a\n" +
			"restore of the catalog, the command reports the gap and exits with code 1.",
		Args: cobra.ExactArgs(1),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			if command.Flags().Changed("after") && w.cursor == "" {
				return errcode.New(errcode.Invalid, "--after is empty; omit it to start now")
			}
			w.Path = objectpath.Parse(arguments[0])
			return w.run(command.Context(), client, command.OutOrStdout(), command.ErrOrStderr())
		}),
	}
	set := command.Flags()
	set.BoolVar(&w.isJSON, "json", false, "print one JSON object per line")
	set.StringVar((*string)(&w.cursor), "after", "", "start behind `CURSOR` instead of now")
	set.BoolVar(&w.includesAll, "all", false, "also print the events tags and rewrite")
	set.BoolVar(&w.stopsAtEnd, "no-follow", false, "exit at the end of the log, and print its cursor to standard error")
	return command
}

func (w *watcher) run(ctx context.Context, client *coset.Client, output, errorOutput io.Writer) error {
	read := client.ListChanges
	for isStarted := false; ; isStarted = true {
		page, err := read(ctx, w.Bucket, w.Key, w.cursor)
		switch {
		case err != nil && !isStarted:
			return err
		case err != nil && ctx.Err() != nil && !w.stopsAtEnd:
			return w.printCursor(errorOutput, "stopped at")
		case err != nil:
			return fmt.Errorf("%w; continue with --after %s", err, w.cursor)
		case page.HasGap:
			return fmt.Errorf("gap: the changes after cursor %s are unknown, because they are too old or precede your grant, the catalog was restored, "+
				"or the cursor is of another bucket; compare %s with coset ls, then continue with --after %s", w.cursor, w.Path, page.Next)
		}
		if err := w.printChanges(output, page.Changes); err != nil {
			return err
		}
		if w.cursor = page.Next; w.stopsAtEnd && !page.Truncated {
			return w.printCursor(errorOutput, "stopped at")
		}
		if !w.stopsAtEnd && !isStarted {
			_, read = w.printCursor(errorOutput, "watching after"), client.AwaitChanges
		}
	}
}

func (w *watcher) printCursor(errorOutput io.Writer, state string) error {
	_, err := fmt.Fprintln(errorOutput, "coset:", state, "cursor", w.cursor)
	return err
}

func (w *watcher) printChanges(output io.Writer, changes []coset.Change) error {
	buffered := bufio.NewWriter(output) // Flush returns the first error.
	for _, change := range changes {
		switch {
		case change.Kind != coset.ChangeWrite && change.Kind != coset.ChangeDelete && !w.includesAll:
		case w.isJSON:
			_ = json.NewEncoder(buffered).Encode(changeDocument{change.Time, change.Kind, change.Cursor, change.Size, change.Version.String(), w.Bucket, change.Key})
		default:
			fmt.Fprintln(buffered, formatListLine(fmt.Sprintf("%s %-7s %s", change.Time.Format(time.RFC3339), change.Kind, change.Cursor), change.Size, change.Key))
		}
	}
	return buffered.Flush()
}
