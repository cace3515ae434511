package state

import (
	"fmt"

	"github.com/tinmoor/coset/internal/catalog"
)

// GetCertificate returns the published certificate of subject, or the zero value.
func (v *View) GetCertificate(subject string) *catalog.PublishedCertificate {
	certificate := new(catalog.PublishedCertificate)
	v.loadRecord(makeNameKey(tableCertificate, subject), certificate)
	return certificate
}

// ListCertificates returns a page of the published certificates, without their PEM.
func (v *View) ListCertificates(startAfter string) *catalog.Page[catalog.PublishedCertificate] {
	page := listNamedRecords[catalog.PublishedCertificate](v, tableCertificate, startAfter, func(string) bool { return true })
	for index := range page.Items {
		page.Items[index].PEM = nil
	}
	return page
}

func (t *transaction) publishCertificates(certificates []catalog.PublishedCertificate) {
	count := 0
	for _, certificate := range certificates {
		if certificate.Serial > t.GetCertificate(certificate.Subject).Serial {
			certificate.IsInstalled = false
			t.storeRecord(makeNameKey(tableCertificate, certificate.Subject), &certificate)
			count++
		}
	}
	if count > 0 {
		t.editCluster().Map.CertificateEpoch++
		t.appendAudit(catalog.AuditPublishCertificates, "", "", fmt.Sprintf("count=%d", count))
	}
}

func (t *transaction) confirmCertificate(installed *catalog.CertificateReference) {
	if certificate := t.GetCertificate(installed.Subject); certificate.Subject != "" && installed.Serial >= certificate.Serial {
		certificate.IsInstalled = true
		t.storeRecord(makeNameKey(tableCertificate, certificate.Subject), certificate)
	}
}
