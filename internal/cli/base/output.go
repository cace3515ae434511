package base

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/tinmoor/coset/internal/identity"
)

// PrintJSON writes value as one indented JSON document.
func PrintJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// PrintListing streams entries, so that memory does not grow with their number.
func PrintListing[Entry any, Document fmt.Stringer](output io.Writer, isJSON bool, entries iter.Seq2[Entry, error], convert func(Entry) Document) error {
	buffered := bufio.NewWriter(output)
	separator, ending := "[", "[]\n"
	for entry, err := range entries {
		if err != nil {
			return cmp.Or(buffered.Flush(), err)
		}
		if isJSON {
			// The documents contain only values that JSON can encode.
			encoded, _ := json.Marshal(convert(entry))
			_, err = fmt.Fprintf(buffered, "%s%s", separator, encoded)
			separator, ending = ",\n", "]\n"
		} else {
			_, err = fmt.Fprintln(buffered, convert(entry))
		}
		if err != nil {
			return err
		}
	}
	if isJSON {
		fmt.Fprint(buffered, ending)
	}
	return buffered.Flush()
}

// WarnBeforeExpiry prints a warning if the certificate of this process, which expires at expiresAt, needs a renewal soon.
func WarnBeforeExpiry(output io.Writer, expiresAt time.Time) {
	if remaining := time.Until(expiresAt); remaining > 0 && remaining < identity.ExpiryWarningPeriod {
		fmt.Fprintf(output, "coset: warning: this client's certificate expires on %s; ask the cluster's operator to renew and publish it\n",
			expiresAt.UTC().Format(time.DateOnly))
	}
}

// DescribeUnrecordedDisks returns "" if restorePoint is zero.
func DescribeUnrecordedDisks(restorePoint time.Time) string {
	if restorePoint.IsZero() {
		return ""
	}
	return fmt.Sprintf("not listed or counted: any disk that joined after %s and left before the catalog was restored to that time; "+
		"check your own records\n", restorePoint.Format(time.RFC3339))
}
