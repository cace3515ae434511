package filesync

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/localfs"
)

// patternToken matches a unit of an rclone pattern: a regular expression in double braces, an escape, a character class or a character.
var patternToken = regexp.MustCompile(`(?s)\{\{.*?\}\}+|\\.|\[(?:\\.|\[:\w+:\]|[^\]])+\]|\*+|.`)

// excludePatterns is the value of --exclude. It matches relative paths with slashes.
type excludePatterns []excludePattern

type excludePattern struct {
	*regexp.Regexp
	// coversSubtree means that the pattern matches every path below a directory whose own path, with a final slash, it matches.
	coversSubtree bool
}

func (p *excludePatterns) String() string { return "" }

func (p *excludePatterns) Type() string { return "pattern" }

func (p *excludePatterns) Set(text string) error {
	if strings.HasSuffix(text, "/") {
		text += "**"
	}
	text, isAnchored := strings.CutPrefix(text, "/")
	expression, braceDepth := "(?s)(^|/)", 0
	if isAnchored {
		expression = "(?s)^"
	}
	for _, token := range patternToken.FindAllString(text, -1) {
		switch {
		case token == "*":
			token = "[^/]*"
		case token == "**":
			token = ".*"
		case token == "?":
			token = "[^/]"
		case token == "{":
			token, braceDepth = "(", braceDepth+1
		case token == "}":
			token, braceDepth = ")", braceDepth-1
		case token == "," && braceDepth > 0:
			token = "|"
		case strings.HasPrefix(token, "{{"):
			token = "(" + token[2:len(token)-2] + ")"
		case strings.HasPrefix(token, "[!"):
			return errors.New("negate a character class with ^, as in rclone, or escape its exclamation mark")
		case !strings.ContainsAny(token[:1], `\[*`):
			token = regexp.QuoteMeta(token)
		}
		expression += token
	}
	compiled, err := regexp.Compile("(?:" + expression + `)\z`)
	if err != nil || text == "" || strings.Contains(text, "***") {
		return errors.New("expected a pattern of rclone, such as *.tmp, /Logs/** or *.{jpg,png}, with balanced brackets and braces")
	}
	*p = append(*p, excludePattern{compiled, strings.HasSuffix(expression, ".*")})
	return nil
}

func (p excludePatterns) matchesFile(path string) bool {
	return slices.ContainsFunc(p, func(pattern excludePattern) bool { return pattern.MatchString(path) })
}

func (p excludePatterns) matchesDirectory(path string) bool {
	return slices.ContainsFunc(p, func(pattern excludePattern) bool { return pattern.coversSubtree && pattern.MatchString(path+"/") })
}

// MinAge selects files by their modification time.
type MinAge struct {
	// Limit is the latest modification time that passes. It is zero if all do.
	Limit time.Time
	IsSet bool
}

func (a *MinAge) isTooRecent(modifiedAt time.Time) bool {
	return !a.Limit.IsZero() && modifiedAt.After(a.Limit)
}

// getQuietPeriod returns the argument of RequireNoWriter. With --min-age, the user says when a file counts as finished.
func (a *MinAge) getQuietPeriod() time.Duration {
	if a.IsSet {
		return 0
	}
	return localfs.DefaultQuietPeriod
}
