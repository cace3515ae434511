package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

const (
	claimsScheme        = "coset"
	keySerialClaim      = "key-serial"
	minValidSerialClaim = "min-valid-serial"
	previousGrantsClaim = "previous-grants"
	temporaryClaim      = "temporary"
	timedGrantClaim     = "timed-grant"
	withdrawalsClaim    = "withdrawals"
)

// encodeClaims returns the subject alternative name that carries the claims:
//
//	coset://server/g03s07?zone=3
//	coset://client/NAME?grants=BUCKET:read+write,BUCKET:admin
func (p *Peer) encodeClaims() *url.URL {
	query := url.Values{"grants": {p.Grants.String()}}
	for _, timed := range p.TimedGrants {
		query.Add(timedGrantClaim, timed.encodeClaim())
	}
	query.Set(temporaryClaim, strconv.FormatBool(p.IsTemporary))
	query.Set(withdrawalsClaim, strings.Trim(fmt.Sprint(p.Withdrawals[max(0, len(p.Withdrawals)-maxListedWithdrawalCount):]), "[]"))
	if p.Kind == Server {
		query = url.Values{"zone": {strconv.Itoa(p.Zone)}}
	}
	if p.PreviousGrants != nil {
		query.Set(previousGrantsClaim, p.PreviousGrants.String())
	}
	if p.MinValidSerial != 0 {
		query.Set(minValidSerialClaim, strconv.FormatUint(p.MinValidSerial, 10))
	}
	if p.KeySerial != 0 {
		query.Set(keySerialClaim, strconv.FormatUint(p.KeySerial, 10))
	}
	return &url.URL{Scheme: claimsScheme, Host: p.Kind.String(), Path: "/" + p.Name, RawQuery: query.Encode()}
}

// ParseClaims returns the claims of a certificate. It does not verify the certificate.
func ParseClaims(certificate *x509.Certificate) (*Peer, error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != claimsScheme || !certificate.SerialNumber.IsUint64() {
		return nil, fmt.Errorf("certificate %q is not a Coset server or client certificate", certificate.Subject.CommonName)
	}
	claims := certificate.URIs[0]
	peer := &Peer{
		Name:     strings.TrimPrefix(claims.Path, "/"),
		Serial:   certificate.SerialNumber.Uint64(),
		NotAfter: certificate.NotAfter,
		Issuer:   certificate.Issuer.CommonName,
	}
	publicKey, _ := certificate.PublicKey.(ed25519.PublicKey)
	peer.publicKey, peer.keyFingerprint = GetPublicKey(certificate), GetKeyFingerprint(publicKey)
	var err error
	switch claims.Host {
	case Server.String():
		peer.Kind = Server
		if peer.Server, err = topology.ParseServerID(peer.Name); err == nil {
			peer.Zone, err = strconv.Atoi(claims.Query().Get("zone"))
		}
	case Client.String():
		peer.Kind = Client
		if peer.Grants, err = ParseGrants(claims.Query().Get("grants")); err == nil {
			err = peer.parseClientClaims(certificate, claims.Query())
		}
	default:
		err = fmt.Errorf("unknown kind %q", claims.Host)
	}
	if err == nil && claims.Query().Has(previousGrantsClaim) {
		peer.PreviousGrants, err = ParseGrants(claims.Query().Get(previousGrantsClaim))
	}
	if text := claims.Query().Get(minValidSerialClaim); err == nil && text != "" {
		peer.MinValidSerial, err = strconv.ParseUint(text, 10, 64)
	}
	if text := claims.Query().Get(keySerialClaim); err == nil && text != "" {
		peer.KeySerial, err = strconv.ParseUint(text, 10, 64)
	}
	if err != nil {
		return nil, fmt.Errorf("certificate %q has invalid claims: %w", certificate.Subject.CommonName, err)
	}
	return peer, nil
}

// parseClientClaims reads the claims that releases before 0.5.0 neither write nor read.
func (p *Peer) parseClientClaims(certificate *x509.Certificate, query url.Values) error {
	p.IsTemporary = query.Get(temporaryClaim) == "true"
	if !query.Has(temporaryClaim) {
		// Only a lifetime other than the default shows that the access may have been meant to end.
		p.IsTemporary = (certificate.NotAfter.Sub(certificate.NotBefore) - clockSkewAllowance - DefaultLifetime).Abs() > time.Minute
	}
	for _, claim := range query[timedGrantClaim] {
		grant, err := parseTimedGrant(claim)
		if err != nil {
			return err
		}
		p.TimedGrants = append(p.TimedGrants, grant)
	}
	p.listsWithdrawals = query.Has(withdrawalsClaim)
	for text := range strings.FieldsSeq(query.Get(withdrawalsClaim)) {
		withdrawal, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return err
		}
		p.Withdrawals = append(p.Withdrawals, withdrawal)
	}
	return nil
}
