package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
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
	path       remotePath
	// untrimmedKey is the key with the white space that ends its line.
	untrimmedKey string

	record bytes.Buffer
	err    error
	// purgedAt is set if an earlier purge has left nothing to remove or to confirm.
	purgedAt time.Time
}

// parseKeyList reads one BUCKET/KEY per line, in the form of remotePath.String. It ignores blank lines, comments and repetitions.
func parseKeyList(text string) (purges []*listedPurge, _ error) {
	isListed := map[remotePath]bool{}
	for index, line := range strings.Split(text, "\n") {
		if line = strings.TrimLeft(line, " \t"); strings.TrimSpace(line) == "" || line[0] == '#' {
			continue
		}
		path := parseRemotePath(line)
		purge := &listedPurge{lineNumber: index + 1, untrimmedKey: path.key}
		var quotingErr error
		if path.key = strings.TrimRightFunc(path.key, unicode.IsSpace); strings.HasPrefix(path.key, `"`) {
			if path.key, quotingErr = strconv.Unquote(path.key); quotingErr != nil {
				quotingErr = errors.New("the quotes of the key are unbalanced, or it has an unknown escape")
			}
			purge.untrimmedKey = path.key
		}
		if err := cmp.Or(coset.ValidateBucketName(path.bucket), quotingErr, path.requireKey(), catalog.ValidateKey(path.key)); err != nil {
			return nil, fmt.Errorf("line %d is not BUCKET/KEY: %w", index+1, err)
		}
		if purge.path = path; !isListed[path] {
			isListed[path], purges = true, append(purges, purge)
		}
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
		return err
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
	var group errgroup.Group
	group.SetLimit(purgeConcurrency)
	for _, purge := range purges {
		group.Go(func() error { purge.run(ctx, *r); return nil })
	}
	_ = group.Wait()
	return cmp.Or(r.printRecords(purges), summarizePurges(purges, errorOutput))
}

// checkUnambiguous refuses a line whose final white space is part of an existing key.
func (p *listedPurge) checkUnambiguous(ctx context.Context, r removal) error {
	if p.untrimmedKey == p.path.key {
		return nil
	}
	r.output = io.Discard
	untrimmed := remotePath{p.path.bucket, p.untrimmedKey}
	if err := r.listPurge(ctx, untrimmed); err == nil {
		return errcode.New(errcode.Invalid, "write either %s or %s", p.path, untrimmed)
	} else if !errors.Is(err, coset.ErrNotFound) {
		return err
	}
	return nil
}

func (p *listedPurge) run(ctx context.Context, r removal) {
	if r.output = &p.record; r.isDryRun {
		p.err = r.listPurge(ctx, p.path)
	} else {
		p.err = r.purgePath(ctx, p.path)
	}
	if errors.Is(p.err, coset.ErrNotFound) {
		// After an error here, the key counts as one without a match.
		if p.purgedAt, _ = r.client.GetPurgeTime(ctx, p.path.bucket, p.path.key); !p.purgedAt.IsZero() {
			p.err = nil
		}
	}
}

func (r *removal) printRecords(purges []*listedPurge) error {
	var text bytes.Buffer
	documents := []any{}
	for _, purge := range purges {
		if !purge.purgedAt.IsZero() {
			fmt.Fprintf(&text, "already purged at %s: %s\n", purge.purgedAt.Format(time.RFC3339), purge.path)
			documents = append(documents, map[string]any{"bucket": purge.path.bucket, "key": purge.path.key, "already_purged_at": purge.purgedAt})
		} else if purge.record.Len() > 0 {
			text.Write(purge.record.Bytes())
			documents = append(documents, json.RawMessage(purge.record.Bytes()))
		}
	}
	if r.isJSON {
		return printJSON(r.output, documents)
	}
	_, err := text.WriteTo(r.output)
	return err
}

// summarizePurges names each failed line. A failure that a repetition may cure decides the exit code before any other.
func summarizePurges(purges []*listedPurge, errorOutput io.Writer) error {
	var decisiveErr error
	failureCount, hasMatch := 0, false
	for _, purge := range purges {
		if hasMatch = hasMatch || purge.purgedAt.IsZero(); purge.err == nil {
			continue
		}
		fmt.Fprintf(errorOutput, "coset: line %d: %s: %v\n", purge.lineNumber, purge.path, purge.err)
		if failureCount++; decisiveErr == nil || errcode.IsRetryable(purge.err) {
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
