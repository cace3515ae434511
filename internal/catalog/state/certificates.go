package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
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
		if previous := t.GetCertificate(certificate.Subject); certificate.Serial > previous.Serial {
			t.auditGrantChange(parseClaims(previous.PEM), parseClaims(certificate.PEM))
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

// parseClaims returns nil unless certificatePEM starts with a certificate of a server or a client.
func parseClaims(certificatePEM []byte) *identity.Peer {
	chain, err := identity.ParseCertificates(certificatePEM)
	if err != nil {
		return nil
	}
	peer, _ := identity.ParseClaims(chain[0])
	return peer
}

// auditGrantChange records how the grants of next differ from those of previous, the lab's published certificate or nil.
func (t *transaction) auditGrantChange(previous, next *identity.Peer) {
	if next == nil || next.IsServer() {
		return
	}
	earlier := next.PreviousGrants
	if previous != nil && !previous.IsSerialRevoked(t.config) {
		earlier = previous.Grants
	}
	if !maps.Equal(earlier, next.Grants) {
		t.appendAudit(catalog.AuditSetGrants, "", "", fmt.Sprintf("lab=%s added=%s removed=%s grants=%s",
			next.Name, next.Grants.Subtract(earlier), earlier.Subtract(next.Grants), next.Grants))
	}
	if t.hasFormat5() && (len(next.TimedGrants) > 0 || previous != nil && len(previous.TimedGrants) > 0) &&
		(previous == nil || fmt.Sprint(previous.TimedGrants) != fmt.Sprint(next.TimedGrants)) {
		t.appendAudit(catalog.AuditSetGrants, "", "", fmt.Sprintf("lab=%s timed_grants=%v", next.Name, next.TimedGrants))
	}
}

// auditRevocations records the revocations that next adds to the current configuration.
func (t *transaction) auditRevocations(next *topology.Config) {
	for _, subject := range slices.Sorted(maps.Keys(next.Revocations)) {
		if serial := next.Revocations[subject]; serial != t.config.Revocations[subject] {
			t.appendAudit(catalog.AuditRevoke, "", "", fmt.Sprintf("subject=%s highest_serial=%d", subject, serial))
		}
	}
}

func (t *transaction) confirmCertificate(installed *catalog.CertificateReference) {
	if certificate := t.GetCertificate(installed.Subject); certificate.Subject != "" && installed.Serial >= certificate.Serial {
		certificate.IsInstalled = true
		t.storeRecord(makeNameKey(tableCertificate, certificate.Subject), certificate)
	}
}
