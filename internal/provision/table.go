package provision

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/textfile"
)

// Limits of an inventory file.
const (
	MaxInventorySize     = 64 << 20
	MaxInventoryRowCount = 100_000
)

// tableRow maps lowercase column names to trimmed values.
type tableRow map[string]string

// separators are those with which spreadsheets save a table.
const separators = ",;\t"

func newTableReader(text []byte, separator rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	// With a tab as the separator, trimming would drop the empty fields.
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// countValues returns the number of fields that are not blank.
func countValues(record []string) (count int) {
	for _, field := range record {
		count += min(1, len(strings.TrimSpace(field)))
	}
	return count
}

// findHeader returns a reader that has read the header, and its columns. The header is the first row with several values, so a title
// may precede it. The separator is the one with which it names requiredColumns.
func findHeader(text []byte, requiredColumns []string) (*csv.Reader, []string, error) {
	var headerErr error
	maxValueCount := 0
	for _, separator := range separators {
		reader := newTableReader(text, separator)
		record, err := reader.Read()
		for err == nil && countValues(record) < 2 {
			record, err = reader.Read()
		}
		if err != nil {
			continue
		}
		columns, err := parseHeader(record, requiredColumns)
		if err == nil {
			return reader, columns, nil
		}
		if line, _ := reader.FieldPos(0); countValues(record) > maxValueCount {
			maxValueCount, headerErr = countValues(record), fmt.Errorf("line %d: %w", line, err)
		}
	}
	return nil, nil, cmp.Or(headerErr, fmt.Errorf("no header was found; %s", describeHeader(requiredColumns)))
}

func describeHeader(requiredColumns []string) string {
	return fmt.Sprintf("the first row must name the columns (%s), separated by commas, semicolons or tabs", strings.Join(requiredColumns, ","))
}

// readTable calls visit for each non-blank row after the header. Other columns than requiredColumns are allowed.
func readTable(path string, requiredColumns []string, visit func(tableRow) error) error {
	text, err := textfile.Read(path, MaxInventorySize)
	if err != nil {
		return errcode.New(errcode.Config, "read the inventory: %w", err)
	}
	reader, columns, err := findHeader(text, requiredColumns)
	if err != nil {
		return errcode.New(errcode.Config, "inventory %s, %w", path, err)
	}
	for rowCount := 0; ; {
		record, err := reader.Read()
		switch {
		case rowCount > MaxInventoryRowCount:
			return errcode.New(errcode.Config, "inventory %s exceeds the limit of %d rows", path, MaxInventoryRowCount)
		case errors.Is(err, io.EOF) && rowCount == 0:
			return errcode.New(errcode.Config, "inventory %s has no rows; expected the header %s and one row per entry", path, strings.Join(requiredColumns, ","))
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return errcode.New(errcode.Config, "inventory %s: %w", path, err)
		case countValues(record) == 0:
			continue
		}
		rowCount++
		if err := visitRecord(columns, record, reader.Comma, visit); err != nil {
			line, _ := reader.FieldPos(0)
			return errcode.New(errcode.Config, "inventory %s, line %d: %w", path, line, err)
		}
	}
}

func parseHeader(record, requiredColumns []string) ([]string, error) {
	columns := make([]string, len(record))
	for index, field := range record {
		columns[index] = strings.Join(strings.Fields(strings.ReplaceAll(strings.ToLower(field), "-", " ")), "_")
	}
	for _, name := range requiredColumns {
		index := slices.Index(columns, name)
		if index < 0 {
			return nil, fmt.Errorf("the header has no column %q; %s", name, describeHeader(requiredColumns))
		}
		if slices.Contains(columns[index+1:], name) {
			return nil, fmt.Errorf("the column %q appears twice", name)
		}
	}
	return columns, nil
}

func visitRecord(columns, record []string, separator rune, visit func(tableRow) error) error {
	row := tableRow{}
	for index, field := range record {
		field = strings.TrimSpace(field)
		if index < len(columns) && columns[index] != "" {
			row[columns[index]] = field
		} else if field != "" && index > 0 {
			return fmt.Errorf("the value %q has no column; quote a value that contains %q", field, separator)
		}
	}
	return visit(row)
}
