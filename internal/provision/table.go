package provision

import (
	"bytes"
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

// readTable calls visit for each non-blank row of a CSV file whose first
// non-blank row names the columns. Other columns than requiredColumns are allowed.
func readTable(path string, requiredColumns []string, visit func(tableRow) error) error {
	text, err := textfile.Read(path, MaxInventorySize)
	if err != nil {
		return errcode.New(errcode.Config, "read the inventory: %w", err)
	}
	reader := csv.NewReader(bytes.NewReader(text))
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = true

	var columns []string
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
		case strings.TrimSpace(strings.Join(record, "")) == "":
			continue
		case columns == nil:
			columns, err = parseHeader(record, requiredColumns)
		default:
			rowCount++
			err = visitRecord(columns, record, visit)
		}
		if err != nil {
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
			return nil, fmt.Errorf("the header has no column %q; the first row must name the columns (%s), separated by commas",
				name, strings.Join(requiredColumns, ","))
		}
		if slices.Contains(columns[index+1:], name) {
			return nil, fmt.Errorf("the column %q appears twice", name)
		}
	}
	return columns, nil
}

func visitRecord(columns, record []string, visit func(tableRow) error) error {
	row := tableRow{}
	for index, field := range record {
		field = strings.TrimSpace(field)
		if index < len(columns) && columns[index] != "" {
			row[columns[index]] = field
		} else if field != "" && index > 0 {
			return fmt.Errorf("the value %q has no column; quote a value that contains a comma", field)
		}
	}
	return visit(row)
}
