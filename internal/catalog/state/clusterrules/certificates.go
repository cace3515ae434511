package clusterrules

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func (t *Rules) PublishCertificates(certificates []catalog.PublishedCertificate) {
	count := 0
	for _, certificate := range certificates {
		if previous := t.GetCertificate(certificate.Subject); certificate.Serial > previous.Serial {
			t.auditGrantChange(t.parseClaims(previous.PEM), t.parseClaims(certificate.PEM))
			t.renewSigner(certificate.PEM)
			certificate.IsInstalled = false
			t.StoreRecord(schema.MakeNameKey(schema.TableCertificate, certificate.Subject), &certificate)
			count++
		}
	}
	if count > 0 {
		t.EditCluster().Map.CertificateEpoch++
		t.AppendAudit(catalog.AuditPublishCertificates, "", "", fmt.Sprintf("count=%d", count))
	}
}

// parseClaims returns nil unless certificatePEM starts with a certificate of a server or a client.
func (t *Rules) parseClaims(certificatePEM []byte) *identity.Peer {
	chain, err := identity.ParseCertificates(certificatePEM)
	if err != nil {
		return nil
	}
	peer, err := identity.ParseClaims(chain[0])
	if err != nil {
		return nil
	}
	return peer
}

// auditGrantChange records how the grants of next differ from those of previous, the lab's published certificate or nil.
func (t *Rules) auditGrantChange(previous, next *identity.Peer) {
	if next == nil || next.Kind == identity.Server {
		return
	}
	earlier := next.PreviousGrants
	// The holder of a limited key could hide a new grant by claiming that the lab had it before.
	if next.HasLimitedIssuer() && t.HasFormat6() {
		earlier = nil
	}
	if previous != nil && !previous.IsSerialRevoked(t.Config) {
		earlier = previous.Grants
	}
	if !maps.Equal(earlier, next.Grants) {
		t.AppendAudit(catalog.AuditSetGrants, "", "", fmt.Sprintf("lab=%s added=%s removed=%s grants=%s",
			next.Name, next.Grants.Subtract(earlier), earlier.Subtract(next.Grants), next.Grants))
	}
	if (len(next.TimedGrants) > 0 || previous != nil && len(previous.TimedGrants) > 0) &&
		(previous == nil || fmt.Sprint(previous.TimedGrants) != fmt.Sprint(next.TimedGrants)) {
		t.AppendAudit(catalog.AuditSetGrants, "", "", fmt.Sprintf("lab=%s timed_grants=%v", next.Name, next.TimedGrants))
	}
}

// auditRevocations records the revocations that next adds to the current configuration.
func (t *Rules) auditRevocations(next *topology.Config) {
	for _, subject := range slices.Sorted(maps.Keys(next.Revocations)) {
		if serial := next.Revocations[subject]; serial != t.Config.Revocations[subject] {
			t.AppendAudit(catalog.AuditRevoke, "", "", fmt.Sprintf("subject=%s highest_serial=%d", subject, serial))
		}
	}
}

func (t *Rules) ConfirmCertificate(installed *catalog.CertificateReference) {
	if certificate := t.GetCertificate(installed.Subject); certificate.Subject != "" && installed.Serial >= certificate.Serial {
		certificate.IsInstalled = true
		t.StoreRecord(schema.MakeNameKey(schema.TableCertificate, certificate.Subject), certificate)
	}
}
