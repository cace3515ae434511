package identity

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// TimedGrant holds grants that end before, or regardless of, the certificate.
type TimedGrant struct {
	Grants Grants
	// EndsAt is a whole second.
	EndsAt time.Time
}

// String returns, for example, "cohorts:read until 2027-01-31T14:00:00Z".
func (g TimedGrant) String() string {
	return fmt.Sprintf("%s until %s", g.Grants, g.EndsAt.UTC().Format(time.RFC3339))
}

func (g TimedGrant) encodeClaim() string { return fmt.Sprintf("%s@%d", g.Grants, g.EndsAt.Unix()) }

func parseTimedGrant(claim string) (grant TimedGrant, err error) {
	grantsText, secondsText, _ := strings.Cut(claim, "@")
	seconds, err := strconv.ParseInt(secondsText, 10, 64)
	if err != nil {
		return grant, err
	}
	grant.EndsAt = time.Unix(seconds, 0)
	grant.Grants, err = ParseGrants(grantsText)
	return grant, err
}

func (p *Peer) hasPermission(bucket string, permission Permission) bool {
	return p.Grants.hasPermission(bucket, permission) || slices.ContainsFunc(p.TimedGrants, func(timed TimedGrant) bool {
		return timed.Grants.hasPermission(bucket, permission) && !time.Now().After(timed.EndsAt)
	})
}

// GetGrantsAt returns Grants and those of TimedGrants that have not ended before instant.
func (p *Peer) GetGrantsAt(instant time.Time) Grants {
	grants := p.Grants.Union(nil)
	for _, timed := range p.TimedGrants {
		if !instant.After(timed.EndsAt) {
			grants = grants.Union(timed.Grants)
		}
	}
	return grants
}

// SubtractGrants returns the permissions that p has, now or later, at a time at which other lacks them.
func (p *Peer) SubtractGrants(other *Peer) Grants {
	difference := p.Grants.Subtract(other.Grants)
	for _, timed := range p.TimedGrants {
		if timed.EndsAt.After(time.Now()) {
			difference = difference.Union(timed.Grants.Subtract(other.GetGrantsAt(timed.EndsAt)))
		}
	}
	return difference
}

// FormatGrants returns Grants, and each of TimedGrants with its end.
func (p *Peer) FormatGrants() string {
	text := p.Grants.String()
	for _, timed := range p.TimedGrants {
		text += "; " + timed.String()
	}
	return strings.TrimPrefix(text, "; ")
}
