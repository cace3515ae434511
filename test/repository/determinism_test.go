package repository

import (
	"go/ast"
	"go/types"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
)

// localStatePattern matches the functions whose result differs between machines. A certificate's Verify reads the clock.
var localStatePattern = regexp.MustCompile(`^(time\.(Now|Since|Until|After|Sleep|NewTimer)$|\(time\.Time\)\.Local$|\(\*crypto/x509\.Certificate\)\.Verify$|` +
	`\(?\*?(os|net|runtime|crypto/rand|math/rand|math/rand/v2|` + modulePath + `/internal/bootclock)\.)`)

// pureFunctionPattern matches the exceptions: a generator with an explicit seed, and a parser.
var pureFunctionPattern = regexp.MustCompile(`PCG\b|^net\.SplitHostPort$`)

// loadReferences maps each function of the module that pattern imports to the functions that its declaration names.
func loadReferences(t *testing.T, pattern string) map[string][]string {
	imports, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedImports | packages.NeedDeps}, pattern)
	require.NoError(t, err)
	var ownPaths []string
	for imported := range packages.Postorder(imports) {
		if strings.HasPrefix(imported.PkgPath, modulePath) {
			ownPaths = append(ownPaths, imported.PkgPath)
		}
	}
	loaded, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedTypes | packages.NeedSyntax | packages.NeedTypesInfo}, ownPaths...)
	require.NoError(t, err)
	references := map[string][]string{}
	for _, own := range loaded {
		require.Empty(t, own.Errors)
		for _, file := range own.Syntax {
			for _, declaration := range file.Decls {
				if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
					name := own.TypesInfo.Defs[function.Name].(*types.Func).FullName()
					references[name] = listNamedFunctions(own.TypesInfo, function)
				}
			}
		}
	}
	return references
}

func listNamedFunctions(info *types.Info, root ast.Node) (names []string) {
	for node := range ast.Preorder(root) {
		identifier, _ := node.(*ast.Ident)
		if function, isFunction := info.Uses[identifier].(*types.Func); isFunction {
			names = append(names, function.Origin().FullName())
		}
	}
	return names
}

// Every voter must derive the same records from the log. The search follows no call through an interface or a variable.
func TestStateMachineReadsNoClockAndNoLocalState(t *testing.T) {
	const statePath = modulePath + "/internal/catalog/state"
	references := loadReferences(t, statePath)
	entryPoint := "(*" + statePath + ".Machine).Apply"
	callChains := map[string]string{entryPoint: "Apply"}
	for queue := []string{entryPoint}; len(queue) > 0; queue = queue[1:] {
		for _, callee := range references[queue[0]] {
			if callChains[callee] == "" {
				callChains[callee] = callChains[queue[0]] + "\n" + callee
				queue = append(queue, callee)
				assert.False(t, localStatePattern.MatchString(callee) && !pureFunctionPattern.MatchString(callee), callChains[callee])
			}
		}
	}
	require.Contains(t, callChains, modulePath+"/internal/identity.ParseSigner", "the search must leave the state machine's own packages")
}
