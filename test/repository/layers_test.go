package repository

import (
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePath = "github.com/tinmoor/coset"

const rootDirectory = "../.."

var tree = os.DirFS(rootDirectory)

func readFile(t *testing.T, name string) string {
	content, err := fs.ReadFile(tree, name)
	require.NoError(t, err)
	return string(content)
}

// readLayers returns the row of each package in the table of docs/architecture.md, counted from the top.
func readLayers(t *testing.T) map[string]int {
	_, table, isFound := strings.Cut(readFile(t, "docs/architecture.md"), "| Layer | Packages under `internal/` |\n")
	require.True(t, isFound)
	table, _, _ = strings.Cut(table, "\n\n")
	layers := map[string]int{}
	for row, line := range strings.Split(table, "\n") {
		for _, match := range regexp.MustCompile("`([\\w/]+)`").FindAllStringSubmatch(line, -1) {
			layers[match[1]] = row
		}
	}
	return layers
}

// getTableName returns the name in the table of the package at importPath, or of its nearest listed parent.
func getTableName(layers map[string]int, importPath string) string {
	if importPath == modulePath {
		return "coset"
	}
	name := strings.TrimPrefix(importPath, modulePath+"/internal/")
	for layers[name] == 0 && strings.Contains(name, "/") {
		name = path.Dir(name)
	}
	return name
}

// listProductFiles returns the Go files of the public package and of internal/, for all platforms, without tests.
func listProductFiles(t *testing.T) []string {
	names, err := fs.Glob(tree, "*.go")
	require.NoError(t, err)
	require.NoError(t, fs.WalkDir(tree, "internal", func(name string, _ fs.DirEntry, err error) error {
		names = append(names, name)
		return err
	}))
	return slices.DeleteFunc(names, func(name string) bool { return !isSourceFile(name) })
}

func isSourceFile(name string) bool {
	return path.Ext(name) == ".go" && !strings.HasSuffix(name, "_test.go")
}

// isTestSupport reports whether a package, or a parent of it, is for tests, as clustertest and identitytest are.
func isTestSupport(importPath string) bool { return strings.Contains(importPath+"/", "test/") }

func TestImportsPointDownward(t *testing.T) {
	layers, present := readLayers(t), map[string]bool{}
	for _, name := range listProductFiles(t) {
		importer := getTableName(layers, path.Join(modulePath, path.Dir(name)))
		present[importer] = true
		if isTestSupport(path.Dir(name)) {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, readFile(t, name), parser.ImportsOnly)
		require.NoError(t, err)
		for _, specification := range file.Imports {
			if imported := strings.Trim(specification.Path.Value, `"`); strings.HasPrefix(imported, modulePath) {
				assert.False(t, isTestSupport(imported), "%s imports the test package %s", name, imported)
				tableName := getTableName(layers, imported)
				assert.True(t, tableName == importer || layers[tableName] > layers[importer], "%s imports %s, which is not in a lower row", name, imported)
			}
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(present)), slices.Collect(maps.Keys(layers)), "the packages in the tree and in the table")
}

func TestPublicPackageLinksNoServerLibrary(t *testing.T) {
	dependencies, err := exec.Command("go", "list", "-deps", modulePath).Output()
	require.NoError(t, err)
	require.Contains(t, string(dependencies), modulePath+"/internal/client/download")
	require.NotContains(t, string(dependencies), "github.com/cockroachdb/pebble")
	require.NotContains(t, string(dependencies), "go.etcd.io/raft")
	require.NotContains(t, string(dependencies), modulePath+"/internal/devcluster")
}
