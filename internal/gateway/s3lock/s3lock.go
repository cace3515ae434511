// Package s3lock converts between Coset's locks and the headers and documents of S3 Object Lock.
package s3lock

import (
	"encoding/xml"
	"net/http"
	"strings"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
)

// The headers of Object Lock.
const (
	ModeHeader      = "x-amz-object-lock-mode"
	UntilHeader     = "x-amz-object-lock-retain-until-date"
	LegalHoldHeader = "x-amz-object-lock-legal-hold"
	// BucketHeader set to true creates a bucket with locks.
	BucketHeader = "x-amz-bucket-object-lock-enabled"
	bypassHeader = "x-amz-bypass-governance-retention"
)

const enabledStatus = "Enabled"

var (
	modes             = map[string]coset.LockMode{"COMPLIANCE": coset.ComplianceMode, "GOVERNANCE": coset.GovernanceMode}
	legalHoldStatuses = map[bool]string{true: "ON", false: "OFF"}
)

func formatMode(mode coset.LockMode) string { return strings.ToUpper(mode.String()) }

// BypassesGovernance reports whether a request asks for that.
func BypassesGovernance(header http.Header) bool {
	return strings.EqualFold(header.Get(bypassHeader), "true")
}

// parseRetention returns the zero value if both texts are empty.
func parseRetention(modeText, untilText string, code s3error.Code) (coset.Retention, error) {
	if modeText == "" && untilText == "" {
		return coset.Retention{}, nil
	}
	until, err := time.Parse(time.RFC3339, untilText)
	if err != nil || modes[modeText] == 0 {
		return coset.Retention{}, code.Errorf("A retention needs both the mode COMPLIANCE or GOVERNANCE, and a date in ISO 8601 with a time zone.")
	}
	return coset.Retention{Mode: modes[modeText], Until: until.UTC()}, nil
}

func parseLegalHold(text string, code s3error.Code) (bool, error) {
	if text != legalHoldStatuses[true] && text != legalHoldStatuses[false] {
		return false, code.Errorf("The status of a legal hold must be ON or OFF.")
	}
	return text == legalHoldStatuses[true], nil
}

// ParseHeaders returns the lock that the headers of a write ask for.
func ParseHeaders(getHeader func(name string) string) (lock coset.Lock, err error) {
	lock.Retention, err = parseRetention(getHeader(ModeHeader), getHeader(UntilHeader), s3error.InvalidArgument)
	if text := getHeader(LegalHoldHeader); err == nil && text != "" {
		lock.HasLegalHold, err = parseLegalHold(text, s3error.InvalidArgument)
	}
	return lock, err
}

// FormatHeaders is the inverse of ParseHeaders.
func FormatHeaders(lock coset.Lock, setHeader func(name, value string)) {
	if lock.Mode != 0 {
		document := NewRetention(lock.Retention)
		setHeader(ModeHeader, document.Mode)
		setHeader(UntilHeader, document.RetainUntilDate)
	}
	if lock.HasLegalHold {
		setHeader(LegalHoldHeader, legalHoldStatuses[true])
	}
}

// AddToUploadMetadata stores the lock of a multipart upload until its completion.
func AddToUploadMetadata(lock coset.Lock, metadata coset.Metadata) {
	FormatHeaders(lock, func(name, value string) { metadata[s3metadata.UploadEntryPrefix+name] = value })
}

// ParseUploadMetadata is the inverse of AddToUploadMetadata.
func ParseUploadMetadata(metadata coset.Metadata) (coset.Lock, error) {
	return ParseHeaders(func(name string) string { return metadata[s3metadata.UploadEntryPrefix+name] })
}

// Retention is the document of PutObjectRetention and GetObjectRetention. An empty one removes a retention.
type Retention struct {
	XMLName         xml.Name `xml:"Retention"`
	Mode            string
	RetainUntilDate string
}

// NewRetention returns the document of a retention that is not zero.
func NewRetention(retention coset.Retention) Retention {
	return Retention{Mode: formatMode(retention.Mode), RetainUntilDate: retention.Until.Format(time.RFC3339Nano)}
}

// ToChange returns the change that the document asks for.
func (d *Retention) ToChange() (coset.LockChange, error) {
	retention, err := parseRetention(d.Mode, d.RetainUntilDate, s3error.MalformedXML)
	return coset.LockChange{Retention: &retention}, err
}

// LegalHold is the document of PutObjectLegalHold and GetObjectLegalHold.
type LegalHold struct {
	XMLName xml.Name `xml:"LegalHold"`
	Status  string
}

// NewLegalHold returns the document of lock.
func NewLegalHold(lock coset.Lock) LegalHold {
	return LegalHold{Status: legalHoldStatuses[lock.HasLegalHold]}
}

// ToChange returns the change that the document asks for.
func (d *LegalHold) ToChange() (coset.LockChange, error) {
	hasLegalHold, err := parseLegalHold(d.Status, s3error.MalformedXML)
	return coset.LockChange{HasLegalHold: &hasLegalHold}, err
}

// Configuration is the document of PutObjectLockConfiguration and GetObjectLockConfiguration.
type Configuration struct {
	XMLName           xml.Name `xml:"ObjectLockConfiguration"`
	ObjectLockEnabled string
	Rule              *rule
}

type rule struct {
	DefaultRetention struct {
		Mode        string
		Days, Years *int
	}
}

// NewConfiguration returns the document of a bucket that has locks.
func NewConfiguration(setting coset.DefaultRetention) Configuration {
	document := Configuration{ObjectLockEnabled: enabledStatus}
	if setting.Mode != 0 {
		document.Rule = new(rule)
		period := &document.Rule.DefaultRetention
		if period.Mode = formatMode(setting.Mode); setting.YearCount > 0 {
			period.Years = &setting.YearCount
		} else {
			period.Days = &setting.DayCount
		}
	}
	return document
}

// ToDefaultRetention returns the setting that the document asks for.
func (d *Configuration) ToDefaultRetention() (setting coset.DefaultRetention, err error) {
	if d.ObjectLockEnabled != enabledStatus {
		return setting, s3error.MalformedXML.Errorf("ObjectLockEnabled must be Enabled.")
	} else if d.Rule == nil {
		return setting, nil
	}
	period := d.Rule.DefaultRetention
	switch setting.Mode = modes[period.Mode]; {
	case setting.Mode == 0 || (period.Days == nil) == (period.Years == nil):
		return setting, s3error.MalformedXML.Errorf("DefaultRetention needs the Mode COMPLIANCE or GOVERNANCE, and either Days or Years.")
	case period.Days != nil:
		setting.DayCount = *period.Days
	default:
		setting.YearCount = *period.Years
	}
	if err := setting.Validate(); err != nil {
		return setting, s3error.InvalidRetentionPeriod.Errorf("%v", err)
	}
	return setting, nil
}
