package object

import (
	"encoding/csv"
	"errors"
	"strings"

	"github.com/tinmoor/coset"
)

// metadataFlag is the value of --metadata. An argument is one literal pair, unless it has a comma and several equals signs, or
// starts with a double quote. Then it is a CSV record of pairs.
type metadataFlag coset.Metadata

func (m *metadataFlag) String() string { return "" }

func (m *metadataFlag) Type() string { return "pairs" }

func (m *metadataFlag) Set(text string) error {
	pairs := []string{text}
	if strings.HasPrefix(text, `"`) || strings.Contains(text, ",") && strings.Count(text, "=") > 1 {
		records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
		// The CSV reader drops carriage returns and outer line breaks.
		if err != nil || len(records) != 1 || strings.Contains(text, "\r") || strings.Trim(text, "\n") != text {
			return errors.New(`expected one CSV record of NAME=VALUE pairs, without carriage returns; enclose a pair in double quotes ` +
				`if it has a comma, a line break or a double quote, and double the latter`)
		}
		pairs = records[0]
	}
	if *m == nil {
		*m = metadataFlag{}
	}
	for _, pair := range pairs {
		name, value, isPair := strings.Cut(pair, "=")
		if !isPair {
			return errors.New("expected NAME=VALUE pairs; enclose a pair in double quotes if its value has a comma and an equals sign")
		}
		(*m)[name] = value
	}
	return nil
}
