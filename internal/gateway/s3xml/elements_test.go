package s3xml_test

import (
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/lifecycle"
	"github.com/tinmoor/coset/internal/gateway/s3lock"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

var validDocuments = map[string]any{
	"<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>tmp/</Prefix></Filter><Expiration><Days>1</Days></Expiration></Rule>" +
		"</LifecycleConfiguration>": lifecycle.Document{},
	"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Years>10</Years>" +
		"</DefaultRetention></Rule></ObjectLockConfiguration>": s3lock.Configuration{},
	"<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2100-01-01T00:00:00Z</RetainUntilDate></Retention>": s3lock.Retention{},
	"<LegalHold><Status>ON</Status></LegalHold>":                                                            s3lock.LegalHold{},
	"<Tagging><TagSet><Tag><Key>patient</Key><Value>18</Value></Tag></TagSet></Tagging>":                    s3metadata.Tagging{},
}

// parseDocument includes the lifecycle's own refusal of the elements that it collects.
func parseDocument(text string, zeroValue any) error {
	target := reflect.New(reflect.TypeOf(zeroValue)).Interface()
	err := s3xml.Parse([]byte(text), target)
	if document, isLifecycle := target.(*lifecycle.Document); isLifecycle && err == nil {
		_, err = document.ToSettings()
	}
	return err
}

func TestEveryMisplacedOrUnknownContentIsRefused(t *testing.T) {
	for valid, zeroValue := range validDocuments {
		for _, match := range regexp.MustCompile(`<(\w+)>`).FindAllStringSubmatch(valid, -1) {
			start, end := match[0], "</"+match[1]+">"
			for name, replacer := range map[string]*strings.Replacer{
				"missing level": strings.NewReplacer(start, "", end, ""),
				"misspelled":    strings.NewReplacer(start, strings.ToLower(start), end, strings.ToLower(end)),
				"unknown child": strings.NewReplacer(start, start+"<Unknown/>"),
				"attribute":     strings.NewReplacer(start, "<"+match[1]+` Prefix="tmp/">`),
				"extra level":   strings.NewReplacer(start, start+start, end, end+end),
			} {
				if name == "missing level" && start == "<Filter>" {
					continue // A Prefix directly in a Rule is the older form of the same rule.
				}
				assert.Error(t, parseDocument(replacer.Replace(valid), zeroValue), "%s: %s", name, replacer.Replace(valid))
			}
		}
	}
}

func TestFormattingOfADocumentIsAccepted(t *testing.T) {
	for valid, zeroValue := range validDocuments {
		indented := strings.ReplaceAll(valid, "><", ">\r\n\t<")
		withNamespace := strings.Replace(valid, ">", ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`, 1)
		for _, text := range []string{valid, indented, withNamespace, "\uFEFF<?xml version=\"1.0\"?>\n" + valid + "\n"} {
			require.NoError(t, parseDocument(text, zeroValue), text)
		}
	}
}
