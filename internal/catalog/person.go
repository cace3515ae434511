package catalog

import (
	"context"
	"strings"
)

// MaxPersonLength limits the bytes of a person's name.
const MaxPersonLength = 512

// personSeparator follows the lab in an AuditRecord.Caller that has a person. No lab's name has a space.
const personSeparator = " for "

type personKey struct{}

// WithPerson returns a context whose requests the audit log attributes to person. That is the calling lab's assertion.
func WithPerson(ctx context.Context, person string) context.Context {
	if person == GetPerson(ctx) {
		return ctx
	}
	return context.WithValue(ctx, personKey{}, person)
}

// GetPerson returns the name that WithPerson has set, or "".
func GetPerson(ctx context.Context) string {
	person, _ := ctx.Value(personKey{}).(string)
	return person
}

// FormatCaller returns the AuditRecord.Caller of a request that lab has made for person, which may be empty.
func FormatCaller(lab, person string) string {
	if person == "" {
		return lab
	}
	return lab + personSeparator + person
}

// SplitCaller is the inverse of FormatCaller.
func (r *AuditRecord) SplitCaller() (lab, person string) {
	lab, person, _ = strings.Cut(r.Caller, personSeparator)
	return lab, person
}
