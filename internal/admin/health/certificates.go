package health

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/identity"
)

// CheckLabCertificates names the labs whose newest published certificate expires soon or has expired.
func CheckLabCertificates(ctx context.Context, cluster *session.Session, timeout time.Duration) []Finding {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	certificates, err := cluster.Catalog.ListCertificates(ctx)
	if err != nil {
		return []Finding{{fmt.Sprintf("the labs' certificates were not checked: %v", err), "run coset doctor again"}}
	}
	var expired, expiring []string
	for _, certificate := range certificates {
		name, isLab := strings.CutPrefix(certificate.Subject, identity.Client.String()+"/")
		expiresAt := certificate.NotAfter.ToTime()
		if isLab && time.Until(expiresAt) < identity.ExpiryWarningPeriod && certificate.GetState(cluster.Credentials.GetConfig()) != catalog.CertificateRevoked {
			if description := fmt.Sprintf("%s (%s)", name, expiresAt.Format(time.DateOnly)); time.Now().After(expiresAt) {
				expired = append(expired, description)
			} else {
				expiring = append(expiring, description)
			}
		}
	}
	const action = "run coset cluster renew and coset admin publish-certificates, or revoke the lab"
	return appendFinding(appendFinding(nil, "lab certificate has expired", expired, action), "lab certificate expires within 30 days", expiring, action)
}
