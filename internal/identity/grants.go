package identity

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/tinmoor/coset/internal/errcode"
)

// Permission is a set of operations on a bucket.
type Permission uint8

// The permissions. Admin includes the others, Read includes List, and Operate includes Audit. Write does not include Read.
// Operate and Audit exist for AllBuckets only.
const (
	Read Permission = 1 << iota
	Write
	Admin
	Operate
	List
	Audit
)

const (
	// AllBuckets is the bucket name of a grant that covers every bucket.
	AllBuckets = "*"
	// MaxGrantCount is the largest number of buckets that one certificate names.
	MaxGrantCount = 256
	// operateGrant is the text of the Operate permission, which names no bucket.
	operateGrant = "operate"
	// auditGrant is the text of the Audit permission, which names no bucket.
	auditGrant = "audit"
)

var (
	// permissionNames[i] names the permission 1<<i.
	permissionNames    = []string{"read", "write", "admin", operateGrant, "list", auditGrant}
	grantBucketPattern = regexp.MustCompile(`^(\*|[a-z0-9][a-z0-9._-]{0,62})$`)
)

// clusterPermissions are those that name no bucket.
const clusterPermissions = Operate | Audit

// Grants maps a bucket name, or AllBuckets, to the permissions on it.
type Grants map[string]Permission

// CanAdminister reports whether g has the admin permission on bucket. Unlike Peer.CanAdminister, it reads no clock.
func (g Grants) CanAdminister(bucket string) bool { return g.hasPermission(bucket, Admin) }

func (g Grants) hasPermission(bucket string, permission Permission) bool {
	switch permission {
	case List:
		permission |= Read
	case Audit:
		permission |= Operate
	}
	return (g[bucket]|g[AllBuckets])&(permission|Admin) != 0
}

// Includes reports whether g allows everything that other allows.
func (g Grants) Includes(other Grants) bool { return len(other.Subtract(g)) == 0 }

// Change returns g with the permissions of added and without those of removed. It fails if g does not list one of removed,
// or if another grant would still allow it.
func (g Grants) Change(added, removed Grants) (Grants, error) {
	changed := g.RemoveListed(removed).Union(added)
	for bucket, permissions := range removed {
		if grant := (Grants{bucket: permissions}); g[bucket]&permissions != permissions {
			return nil, errcode.New(errcode.Invalid, "the grant %s cannot be removed, because the lab's grants are %s", grant, g)
		} else if changed.Includes(grant) && !added.Includes(grant) {
			return nil, errcode.New(errcode.Invalid, "removing %s has no effect, because the remaining grants %s allow it", grant, changed)
		}
	}
	return changed, nil
}

// Union returns the permissions that g or other lists.
func (g Grants) Union(other Grants) Grants {
	union := Grants{}
	maps.Copy(union, g)
	for bucket, permissions := range other {
		union[bucket] |= permissions
	}
	return union
}

// Restrict returns the permissions of g that other allows.
func (g Grants) Restrict(other Grants) Grants { return g.RemoveListed(g.Subtract(other)) }

// RemoveListed returns the permissions of g that other does not list. Unlike Subtract, it keeps those that other only implies.
func (g Grants) RemoveListed(other Grants) Grants {
	unlisted := Grants{}
	for bucket, permissions := range g {
		if remaining := permissions &^ other[bucket]; remaining != 0 {
			unlisted[bucket] = remaining
		}
	}
	return unlisted
}

// Subtract returns the permissions of g that other does not allow.
func (g Grants) Subtract(other Grants) Grants {
	difference := Grants{}
	for bucket, permissions := range g {
		for _, permission := range []Permission{Read, Write, Admin, Operate, List, Audit} {
			if permissions&permission != 0 && !other.hasPermission(bucket, permission) {
				difference[bucket] |= permission
			}
		}
	}
	return difference
}

// ParseGrants parses a list such as "genomes:read+write,reference:read,operate".
// Commas, semicolons or spaces separate the grants. Letter case is ignored.
func ParseGrants(text string) (Grants, error) {
	return parseGrants(text, grantBucketPattern, MaxGrantCount)
}

func splitList(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return r == ',' || r == ';' || unicode.IsSpace(r) })
}

func parseGrants(text string, bucketSyntax *regexp.Regexp, maxCount int) (Grants, error) {
	grants := Grants{}
	for _, field := range splitList(text) {
		if field == operateGrant || field == auditGrant {
			grants[AllBuckets] |= 1 << slices.Index(permissionNames, field)
			continue
		}
		bucket, names, _ := strings.Cut(field, ":")
		for name := range strings.SplitSeq(names, "+") {
			index := slices.Index(permissionNames, name)
			if index < 0 || clusterPermissions&(1<<index) != 0 || !bucketSyntax.MatchString(bucket) {
				return nil, errcode.New(errcode.Invalid, "grant %q is invalid: expected BUCKET:list, BUCKET:read, BUCKET:write, BUCKET:read+write or BUCKET:admin, "+
					"with * for all buckets, or %s or %s", field, operateGrant, auditGrant)
			}
			grants[bucket] |= 1 << index
		}
	}
	if len(grants) > maxCount {
		return nil, errcode.New(errcode.Invalid, "grants name %d buckets, and the limit is %d", len(grants), maxCount)
	}
	return grants, nil
}

// String returns the grants in the syntax of ParseGrants, sorted by bucket.
func (g Grants) String() string {
	var fields []string
	for _, bucket := range slices.Sorted(maps.Keys(g)) {
		var names []string
		for index, name := range permissionNames {
			if g[bucket]&clusterPermissions&(1<<index) != 0 {
				fields = append(fields, name)
			} else if g[bucket]&(1<<index) != 0 {
				names = append(names, name)
			}
		}
		if len(names) > 0 {
			fields = append(fields, bucket+":"+strings.Join(names, "+"))
		}
	}
	return strings.Join(fields, ",")
}
