package auth

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// MaxSessionDuration limits the lifetime of temporary keys.
const MaxSessionDuration = 12 * time.Hour

var (
	roleNamePattern = regexp.MustCompile(`^[\w+=,.@-]{1,64}$`)
	// placeholderPattern matches the name of a claim in a role's prefix.
	placeholderPattern = regexp.MustCompile(`\$\{([^{}]+)}`)
)

// Claims holds the values of a token's claims as text. A claim that is no list has one value.
type Claims map[string][]string

// Role is a [[role]] entry of the keys file: what the people of one OpenID provider may do.
type Role struct {
	Name     string `toml:"name"`
	Issuer   string `toml:"issuer"`
	Audience string `toml:"audience"`
	// SubjectClaim names the claim that identifies a person within Issuer. The default is "sub".
	SubjectClaim string `toml:"subject_claim"`
	// RequiredClaims must each be one of the values of the token's claim. It is empty, and not nil, to admit every person.
	RequiredClaims map[string]string `toml:"claims"`
	// Duration, unless 0, lets a session outlast its OIDC token.
	Duration time.Duration `toml:"duration"`
	// The prefixes of Limits are directories, and each may have one placeholder.
	Limits
}

// Revocation is a [[revoked]] entry of the keys file.
type Revocation struct {
	Person string `toml:"person"`
	// IssuedBefore, if set, limits the entry to the OIDC tokens from before that time, and their sessions.
	IssuedBefore *expiryTime `toml:"issued_before"`
}

func (r *Role) normalize() error {
	r.SubjectClaim = cmp.Or(r.SubjectClaim, "sub")
	switch {
	case !roleNamePattern.MatchString(r.Name):
		return errors.New("name must have 1 to 64 letters, digits or characters of _+=,.@-")
	case r.Audience == "":
		return errors.New("it needs an audience: the client ID that the provider has given to this gateway")
	case r.RequiredClaims == nil:
		return errors.New(`it needs claims, such as { groups = "oncology" }, or {} to admit every person of the issuer`)
	case r.Duration != 0 && (r.Duration < time.Second || r.Duration > MaxSessionDuration):
		return fmt.Errorf(`duration is %v; expected "1s" to "%v"`, r.Duration, MaxSessionDuration)
	case slices.ContainsFunc(r.Prefixes, func(prefix string) bool {
		return strings.Count(prefix, "${") > min(1, len(placeholderPattern.FindAllString(prefix, -1)))
	}):
		return errors.New("a prefix may have one placeholder, of the form ${CLAIM}")
	}
	issuer, err := url.Parse(r.Issuer)
	if err != nil || !IsSecureURL(issuer) || strings.ContainsAny(r.Issuer, "#?") {
		return fmt.Errorf("issuer is %q; expected an https URL without a query, exactly as in the claim iss", r.Issuer)
	}
	return r.Limits.normalize()
}

// IsSecureURL reports whether location uses TLS or a loopback address.
func IsSecureURL(location *url.URL) bool {
	address, _ := netip.ParseAddr(location.Hostname())
	return location.Scheme == "https" && location.Host != "" || location.Scheme == "http" && (address.IsLoopback() || location.Hostname() == "localhost")
}

// SelectClaims returns the values of claims that the role's limits depend on.
func (r *Role) SelectClaims(claims Claims) Claims {
	selected := Claims{}
	for name, required := range r.RequiredClaims {
		if slices.Contains(claims[name], required) {
			selected[name] = []string{required}
		}
	}
	for _, prefix := range r.Prefixes {
		if match := placeholderPattern.FindStringSubmatch(prefix); match != nil {
			selected[match[1]] = claims[match[1]]
		}
	}
	return selected
}

// getLimits returns what the role allows a person with claims.
func (r *Role) getLimits(claims Claims) (Limits, error) {
	for name, required := range r.RequiredClaims {
		if !slices.Contains(claims[name], required) {
			return Limits{}, s3error.AccessDenied.Errorf("The role %s needs another value of the claim %s. Ask the gateway's operator.", r.Name, name)
		}
	}
	limits := Limits{Buckets: r.Buckets, Actions: r.Actions}
	for _, template := range r.Prefixes {
		for _, prefix := range expandPrefix(template, claims) {
			if !strings.HasSuffix(prefix, "/") {
				limits.exactKeys, prefix = append(limits.exactKeys, prefix), prefix+"/"
			}
			limits.Prefixes = append(limits.Prefixes, prefix)
		}
	}
	if r.Prefixes != nil && limits.Prefixes == nil {
		return Limits{}, s3error.AccessDenied.Errorf("The token has no usable value of the claims in the prefixes of the role %s.", r.Name)
	}
	return limits, nil
}

// expandPrefix returns template with each value of its placeholder's claim. It skips a value that is not one path element,
// which could select another person's directory.
func expandPrefix(template string, claims Claims) (prefixes []string) {
	match := placeholderPattern.FindStringSubmatch(template)
	if match == nil {
		return []string{template}
	}
	for _, value := range claims[match[1]] {
		if value != "" && !strings.Contains(value, "/") {
			prefixes = append(prefixes, strings.Replace(template, match[0], value, 1))
		}
	}
	return prefixes
}

func (r *Revocation) validate() error {
	if issuer, subject, _ := strings.Cut(r.Person, "#"); !strings.HasPrefix(issuer, "http") || subject == "" {
		return fmt.Errorf("person is %q; expected ISSUER#SUBJECT, as in the audit log", r.Person)
	}
	return nil
}
