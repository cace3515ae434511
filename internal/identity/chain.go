package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"strings"
)

// verifyChain returns the public keys of the CAs through which certificate is trusted. It verifies one link at a time, because
// crypto/x509 limits the length of a chain.
func (s *trustState) verifyChain(certificate *x509.Certificate, intermediates []*x509.Certificate) (keys []string, err error) {
	candidates := slices.Concat(s.authorities, intermediates, s.getSuccessors())
	var successors []*x509.Certificate
	for {
		index := slices.IndexFunc(candidates, func(candidate *x509.Certificate) bool {
			return bytes.Equal(candidate.RawSubject, certificate.RawIssuer)
		})
		if index < 0 {
			return nil, x509.UnknownAuthorityError{Cert: certificate}
		}
		options := x509.VerifyOptions{Roots: newCertificatePool(candidates[index : index+1]), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
		chains, err := certificate.Verify(options)
		if err != nil {
			return nil, err
		} else if len(chains[0]) < 2 {
			return nil, x509.UnknownAuthorityError{Cert: certificate} // The certificate was its own root, and no signature was checked.
		}
		certificate = candidates[index]
		if keys = append(keys, string(certificate.RawSubjectPublicKeyInfo)); index < len(s.authorities) {
			break
		}
		successors, candidates = append(successors, certificate), slices.Delete(candidates, index, index+1)
	}
	if len(successors) > len(s.getSuccessors()) {
		s.successors.Store(&successors)
	}
	return keys, nil
}

func (s *trustState) getSuccessors() []*x509.Certificate {
	if successors := s.successors.Load(); successors != nil {
		return *successors
	}
	return nil
}

// extendChain returns chain, in DER, with those of crossCertificates that it lacks.
func extendChain(chain [][]byte, crossCertificates []*x509.Certificate) [][]byte {
	chain = slices.Clone(chain)
	for _, added := range crossCertificates {
		if !slices.ContainsFunc(chain, func(encoded []byte) bool { return bytes.Equal(encoded, added.Raw) }) {
			chain = append(chain, added.Raw)
		}
	}
	return chain
}

// getServerCertificate returns the process's certificate with the cross-certificates back to the newest CA that the client trusts,
// which is the last label of hello.ServerName.
func (c *Credentials) getServerCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	own, crossCertificates := c.getKeyPair().getPresentedCertificate(), c.trust.Load().crossCertificates
	trusted := hello.ServerName[strings.LastIndex(hello.ServerName, ".")+1:]
	index := slices.IndexFunc(crossCertificates, func(certificate *x509.Certificate) bool { return certificate.Issuer.CommonName == trusted })
	own.Certificate = extendChain(own.Certificate, crossCertificates[:index+1])
	return own, nil
}
