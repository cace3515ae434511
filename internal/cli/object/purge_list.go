package object

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
	"github.com/tinmoor/coset/internal/textfile"
)

const (
	maxKeyListSize = 4 << 20
	// purgeConcurrency keys are purged at a time. Each purge asks every server.
	purgeConcurrency = 32
)

// listedPurge is one line of --keys-from, and its result.
type listedPurge struct {
	lineNumber int
	path       objectpath.Path
	// untrimmedKey is the key with the white space that ends its line.
	untrimmedKey string

	// done is closed once the results below are set.
	done   chan struct{}
	record bytes.Buffer
	// removed has the counts of an earlier pass.
	removed coset.PurgeRecord
	err     error
	// purgedAt is set if an earlier purge has left nothing to remove or to confirm.
	purgedAt time.Time
}

// parseKeyList reads one BUCKET/KEY per line, in the form of Path.String. It ignores blank lines and comments.
func parseKeyList(text string) (purges []*listedPurge, _ error) {
	for index, line := range strings.Split(text, "\n") {
		if line = strings.TrimLeft(line, " \t"); strings.TrimSpace(line) == "" || line[0] == '#' {
			continue
		}
		path := objectpath.Parse(line)
		purge := &listedPurge{lineNumber: index + 1, untrimmedKey: path.Key, done: make(chan struct{})}
		var quotingErr error
		if path.Key = strings.TrimRightFunc(path.Key, unicode.IsSpace); strings.HasPrefix(path.Key, `"`) {
			if path.Key, quotingErr = strconv.Unquote(path.Key); quotingErr != nil {
				quotingErr = errors.New("the quotes of the key are unbalanced, or it has an unknown escape")
			}
			purge.untrimmedKey = path.Key
		}
		if err := cmp.Or(coset.ValidateBucketName(path.Bucket), quotingErr, path.RequireKey(), catalog.ValidateKey(path.Key)); err != nil {
			return nil, fmt.Errorf("line %d is not BUCKET/KEY: %w", index+1, err)
		}
		purge.path, purges = path, append(purges, purge)
	}
	if len(purges) == 0 {
		return nil, errors.New("it lists no key")
	}
	return purges, nil
}

// purgeList purges exactly the keys in the file listPath, and prints their records in its order.
func (r *removal) purgeList(ctx context.Context, listPath string, errorOutput io.Writer) error {
	text, err := textfile.Read(listPath, maxKeyListSize)
	if err != nil {
		// The exit code of a missing file would mean that an earlier run has purged every key.
		return errcode.New(errcode.Invalid, "key list: %w; nothing was purged", err)
	}
	purges, err := parseKeyList(string(text))
	if err != nil {
		return errcode.New(errcode.Invalid, "key list %s: %w; nothing was purged", listPath, err)
	}
	for _, purge := range purges {
		if err := purge.checkUnambiguous(ctx, *r); err != nil {
			return fmt.Errorf("key list %s: line %d ends in white space: %w; nothing was purged", listPath, purge.lineNumber, err)
		}
	}
	isListed := map[objectpath.Path]bool{}
	purges = slices.DeleteFunc(purges, func(purge *listedPurge) bool {
		isRepeated := isListed[purge.path]
		isListed[purge.path] = true
		return isRepeated
	})
	go r.runPurges(ctx, purges)
	return cmp.Or(r.printRecords(purges), summarizePurges(purges, errorOutput))
}

// runPurges closes done of each element. It repeats a purge that has named a copy after all others, because the list may have that copy too.
func (r *removal) runPurges(ctx context.Context, purges []*listedPurge) {
	var firstPass, secondPass errgroup.Group
	firstPass.SetLimit(purgeConcurrency)
	secondPass.SetLimit(purgeConcurrency)
	needsRepetition := make([]bool, len(purges))
	for index, purge := range purges {
		firstPass.Go(func() error {
			purge.run(ctx, *r)
			needsRepetition[index] = len(purges) > 1 && errors.Is(purge.err, coset.ErrPrecondition)
			if !needsRepetition[index] {
				close(purge.done)
			}
			return nil
		})
	}
	_ = firstPass.Wait() // Each purge keeps its own error.
	for index, purge := range purges {
		if needsRepetition[index] {
			secondPass.Go(func() error {
				purge.record.Reset()
				purge.run(ctx, *r)
				close(purge.done)
				return nil
			})
		}
	}
}

// checkUnambiguous refuses a line of whose final white space any part belongs to an existing key.
func (p *listedPurge) checkUnambiguous(ctx context.Context, r removal) error {
	r.output = io.Discard
	for end := len(p.path.Key) + 1; end <= min(len(p.untrimmedKey), coset.MaxKeyLength); end++ {
		untrimmed := objectpath.Path{Bucket: p.path.Bucket, Key: p.untrimmedKey[:end]}
		if !utf8.ValidString(untrimmed.Key) {
			continue
		}
		if err := r.listRecords(ctx, untrimmed); err == nil {
			return errcode.New(errcode.Invalid, "write either %s or %s", p.path, untrimmed)
		} else if !isMissing(err) {
			return err
		}
	}
	return nil
}

func (p *listedPurge) run(ctx context.Context, r removal) {
	if r.output = &p.record; r.isDryRun {
		p.err = r.listPurge(ctx, p.path)
	} else {
		p.err = r.purgePath(ctx, p.path, &p.removed)
	}
	if errors.Is(p.err, coset.ErrNotFound) {
		// After an error here, the key counts as one without a match.
		if p.purgedAt, _ = r.client.GetPurgeTime(ctx, p.path.Bucket, p.path.Key); !p.purgedAt.IsZero() {
			p.err = nil
		}
	}
}

// printRecords waits for every purge. It prints each text record at once, so that a killed run keeps those so far.
func (r *removal) printRecords(purges []*listedPurge) (err error) {
	documents := []any{}
	for _, purge := range purges {
		<-purge.done
		text := purge.record.String()
		if !purge.purgedAt.IsZero() {
			text = fmt.Sprintf("already purged at %s: %s\n", purge.purgedAt.Format(time.RFC3339), purge.path)
			documents = append(documents, map[string]any{"bucket": purge.path.Bucket, "key": purge.path.Key, "already_purged_at": purge.purgedAt})
		} else if text != "" {
			documents = append(documents, json.RawMessage(text))
		}
		if !r.isJSON && err == nil {
			_, err = io.WriteString(r.output, text)
		}
	}
	if r.isJSON {
		return base.PrintJSON(r.output, documents)
	}
	return err
}

// summarizePurges names each failed line. A failure that a repetition may cure decides the exit code before any other,
// and a line without a match after any other.
func summarizePurges(purges []*listedPurge, errorOutput io.Writer) error {
	var decisiveErr error
	failureCount, hasMatch := 0, false
	for _, purge := range purges {
		if hasMatch = hasMatch || purge.purgedAt.IsZero(); purge.err == nil {
			continue
		}
		fmt.Fprintf(errorOutput, "coset: line %d: %s: %v\n", purge.lineNumber, purge.path, purge.err)
		if failureCount++; decisiveErr == nil || isMissing(decisiveErr) || errcode.IsRetryable(purge.err) {
			decisiveErr = purge.err
		}
	}
	if decisiveErr != nil {
		return errcode.New(errcode.GetCode(decisiveErr), "%d of %d listed keys failed, as listed above; correct the cause and repeat the command",
			failureCount, len(purges))
	}
	if !hasMatch {
		return errcode.New(errcode.NotFound, "every listed key was already purged; keep the record of that run")
	}
	return nil
}
