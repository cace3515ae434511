package store

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listCalls returns "caller: callee" for each name that isCounted accepts, in the files under root that isSelected accepts.
func listCalls(t *testing.T, root string, isSelected func(path string) bool, isCounted func(receiver, name string) bool) (calls []string) {
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || !isSelected(filepath.ToSlash(path)) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Body != nil {
				ast.Inspect(function.Body, func(node ast.Node) bool {
					if receiver, name := splitName(node); isCounted(receiver, name) {
						calls = append(calls, function.Name.Name+": "+name)
					}
					return true
				})
			}
		}
		return nil
	}))
	slices.Sort(calls)
	return slices.Compact(calls)
}

// splitName returns the last two identifiers of a selector, or an identifier.
func splitName(node ast.Node) (receiver, name string) {
	switch node := node.(type) {
	case *ast.Ident:
		return "", node.Name
	case *ast.SelectorExpr:
		_, receiver = splitName(node.X)
		return receiver, node.Sel.Name
	default:
		return "", ""
	}
}

// Every call that can destroy data is listed with the reason for which it destroys no intact share. A new one needs a review.
func TestOnlyEraseDestroysIntactShares(t *testing.T) {
	destructiveNames := []string{
		"Remove", "RemoveAll", "Rename", "Truncate", "Ftruncate", "Unlink", "Fallocate", "Create", "ReuseForWrite", "OpenReadWrite", "OpenFile", "WriteFile",
		"createFile", "openForWriting", "modifyLog", "writeZeros", "punchHole", "PunchHole", "zeroRanges", "removeFile", "eraseData", "dropRecords", "addDamage",
		"Erase", "discardIndex", "reopenForWriting",
	}
	// The index and the disk's monitor have no share in their files.
	calls := listCalls(t, ".", func(path string) bool {
		return !strings.HasPrefix(path, "index/") && (!strings.HasPrefix(path, "disk/") || strings.HasPrefix(path, "disk/file_"))
	},
		func(_, name string) bool { return slices.Contains(destructiveNames, name) })
	require.ElementsMatch(t, []string{
		// The one function, and the one path to the disk.
		"Erase: eraseData", "Delete: Erase", "eraseData: removeFile", "eraseData: zeroRanges", "removeFile: Remove",
		"zeroRanges: modifyLog", "zeroRanges: punchHole", "zeroRanges: writeZeros", "punchHole: PunchHole", "PunchHole: Fallocate", "modifyLog: openForWriting",
		// Another durable copy exists.
		"moveRecords: eraseData", "removeLog: eraseData", "quarantineShares: eraseData", "replaceRecord: eraseData", "Restore: Erase",
		"supersedeRecords: eraseData",
		// The share's own bytes are missing, unreadable or fail their fingerprints.
		"dropRecords: eraseData", "DropDamaged: dropRecords", "classifyFailure: addDamage", "DropMissing: addDamage", "checkLogLength: dropRecords",
		"moveRecords: dropRecords", "findReferencedFiles: dropRecords", "searchNextLog: eraseData", "checkEntries: dropRecords",
		// An erasure is finished, or one of the two cases above applies.
		"loadDirectory: Erase", "loadLog: eraseData", "loadShareFiles: eraseData", "Compact: eraseData", "adoptFile: eraseData", "repeatFailedZeroing: eraseData",
		"zeroGaps: eraseData",
		// A quorum has another generation of the key block.
		"blankInLog: modifyLog", "blankInFile: reopenForWriting", "flushPages: OpenReadWrite",
		// A quorum has another generation of the rows, or the row file is damaged, redundant or incomplete.
		"PromoteRowFiles: eraseData", "EraseRowFiles: eraseData", "preparePromotion: eraseData", "CommitRowFiles: eraseData", "discardPartial: removeFile",
		"CommitRowFiles: Rename", "MarkRowFileVerified: Rename", "createPartialFile: createFile", "writePartialRanges: reopenForWriting", "sealPartial: reopenForWriting",
		// The share was never acknowledged.
		"finishStaging: removeFile", "writeQuarantineFile: removeFile", "writeBatch: writeZeros",
		// The name is new, or the range holds no share.
		"createFile: Create", "openForWriting: OpenReadWrite", "createLog: createFile", "createLog: removeFile", "openStagingFile: createFile", "openStagingFile: reopenForWriting",
		"reopenForWriting: openForWriting", "openExtentFile: createFile", "openExtentFile: reopenForWriting", "openForExtension: reopenForWriting",
		"completeFiles: Rename", "writeQuarantineFile: createFile", "writeQuarantineFile: Rename", "ensureLabel: openForWriting",
		"writeAndSync: writeZeros", "clearMark: modifyLog", "clearMark: writeZeros", "renumberLogs: Rename",
		// The file holds no share.
		"createMarker: createFile", "ConvertFormat: Rename", "loadShares: discardIndex", "discardIndex: Remove", "discardIndex: RemoveAll",
		"restoreReservedFile: createFile", "ensureIndexSpace: Remove", "ConvertFormat: Remove", "Save: Remove", "raiseFormat: Rename",
		"Save: OpenReadWrite", "writeSlots: Create", "writeSlots: OpenReadWrite", "ClearIDs: Remove", "BindCatalog: RemoveAll",
	}, calls)
}

func TestOnlyTheCollectorCallsErase(t *testing.T) {
	isProduction := func(path string) bool {
		return !strings.Contains(path, "/share/store/") && !strings.Contains(path, "test/")
	}
	isErasure := func(receiver, name string) bool {
		return name == "Erase" || name == "Delete" && slices.Contains([]string{"store", "shares"}, strings.ToLower(receiver))
	}
	require.Len(t, listCalls(t, "../../../internal", isProduction, isErasure), 1)
	require.Len(t, listCalls(t, "../maintenance", isProduction, isErasure), 1)
}
