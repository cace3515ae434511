package repository

import (
	"bytes"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli"
)

var (
	linkPattern    = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)]+))?\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// punctuationPattern matches the characters of a heading that its anchor omits.
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
	// codePattern matches a fenced block, an indented line or a code span.
	codePattern = regexp.MustCompile("(?m)```(?s:.*?)```|^    .*|`[^`]+`")
	// commandPattern matches a command line within code: its leading words, and the rest.
	commandPattern = regexp.MustCompile("(?m)^[ `$]*(?:bin/)?coset((?: [a-z][a-z0-9-]*)+)([^`|;&#\n]*)")
	flagPattern    = regexp.MustCompile(`[ \[](--[a-z][a-z-]*)`)
	// pathPattern matches a path from the root of the repository.
	pathPattern = regexp.MustCompile("[ `(]((?:internal|test|docs|journal|deploy|\\.ci)/[\\w./-]*\\w)")
)

func listDocuments(t *testing.T, patterns ...string) (names []string) {
	for _, pattern := range patterns {
		matches, err := fs.Glob(tree, pattern)
		require.NoError(t, err)
		names = append(names, matches...)
	}
	require.NotEmpty(t, names)
	return names
}

func listAnchors(document string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(document, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksResolve(t *testing.T) {
	for _, name := range listDocuments(t, "*.md", "docs/*.md", "journal/*.md", "journal/*/*.md", "journal/bugs/*/*.md", "*/*/README.md", "*/*/*/README.md") {
		for _, match := range linkPattern.FindAllStringSubmatch(readFile(t, name), -1) {
			target, anchor := name, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(name), match[1])
			}
			_, err := fs.Stat(tree, target)
			if assert.NoError(t, err, "a link in %s", name) && anchor != "" {
				assert.Contains(t, listAnchors(readFile(t, target)), anchor, "%s links to a heading of %s", name, target)
			}
		}
	}
}

func TestDocumentedCommandsAndFlagsExist(t *testing.T) {
	for _, name := range listDocuments(t, "README.md", "docs/*.md") {
		if name == "docs/formats.md" {
			continue // Its domain-separation labels start with "coset" too.
		}
		code := strings.Join(codePattern.FindAllString(readFile(t, name), -1), "\n")
		for _, match := range commandPattern.FindAllStringSubmatch(code, -1) {
			words := strings.Fields(match[1])
			var help bytes.Buffer
			exitCode := cli.RunCommand(t.Context(), slices.Concat(words, []string{"--help"}), strings.NewReader(""), &help, &help)
			assert.Zero(t, exitCode, "%s: %s", name, match[0])
			// The help of a group of commands names the group. Any further word is then an unknown command.
			if strings.Contains(help.String(), "Available Commands:") {
				assert.Contains(t, help.String(), "coset"+match[1]+" [command]", "%s: %s", name, match[0])
				continue
			}
			for _, flag := range flagPattern.FindAllStringSubmatch(match[2], -1) {
				assert.True(t, strings.Contains(help.String(), flag[1]+" "), "%s: coset%s has no flag %s", name, match[1], flag[1])
			}
		}
	}
}

func TestCitedPathsExist(t *testing.T) {
	for _, name := range append(listDocuments(t, "*.md", "docs/*.md", "Makefile"), listProductFiles(t)...) {
		for _, match := range pathPattern.FindAllStringSubmatch(readFile(t, name), -1) {
			_, err := fs.Stat(tree, match[1])
			assert.NoError(t, err, "a path in %s", name)
		}
	}
}
