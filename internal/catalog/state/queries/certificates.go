package queries

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// GetCertificate returns the published certificate of subject, or the zero value.
func (v *View) GetCertificate(subject string) *catalog.PublishedCertificate {
	certificate := new(catalog.PublishedCertificate)
	v.LoadRecord(schema.MakeNameKey(schema.TableCertificate, subject), certificate)
	return certificate
}

// ListCertificates returns a page of the published certificates, without their PEM.
func (v *View) ListCertificates(startAfter string) *catalog.Page[catalog.PublishedCertificate] {
	page := listNamedRecords[catalog.PublishedCertificate](v, schema.TableCertificate, startAfter, func(string) bool { return true })
	for index := range page.Items {
		page.Items[index].PEM = nil
	}
	return page
}
