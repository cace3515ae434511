package simulation

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/test/faults/overlay"
)

// deterministicEnvironment is what an executable of buildExecutable needs: one processor, and no concurrent collector.
var deterministicEnvironment = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off"}

// bubbleDeclarations is added to package runtime.
const bubbleDeclarations = `
// bubbleQueue holds the runnable goroutines of the bubble, so that no other goroutine changes their order.
var bubbleQueue gQueue

var bubbleDrawCount uint64

//go:nosplit
func mixBits(value uint64) uint64 {
	value *= 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

//go:nosplit
func drawBubbleValue() uint64 {
	bubbleDrawCount++
	return mixBits(bubbleDrawCount)
}

//go:linkname drawUserValue
func drawUserValue() uint64 {
	if getg().bubble == nil {
		return rand()
	}
	return drawBubbleValue()
}
`

// hashDeclarations is added to package maps of the runtime.
const hashDeclarations = `
// hashKey gives all pointers one hash, so that no order of iteration depends on an address.
func hashKey(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	if kind := typ.Key.Kind(); kind == abi.Pointer || kind == abi.Interface || kind == abi.Chan {
		return 0
	}
	return typ.Hasher(key, seed)
}
`

// listRuntimeEdits returns the edits of the standard library under root after which a synctest bubble is deterministic.
func listRuntimeEdits(root string) (edits []overlay.Edit) {
	addEdit := func(path, oldText, newText string) {
		edits = append(edits, overlay.NewEdit(filepath.Join(root, "src", path), oldText, newText))
	}
	insertBefore := func(path, anchor, text string) { addEdit(path, anchor, text+"\n"+anchor) }

	// Only a block or a yield switches goroutines. A woken goroutine runs first or last, at random.
	insertBefore("runtime/rand.go", "var readRandomFailed bool", bubbleDeclarations)
	addEdit("runtime/proc.go", "if retake(now) != 0 {", "if false {")
	insertBefore("runtime/proc.go", "if !haveSysmon && next {", `if gp.bubble != nil {
		if next && gp != gp.bubble.root && drawBubbleValue()&1 == 0 { bubbleQueue.push(gp) } else { bubbleQueue.pushBack(gp) }
		return }`)
	addEdit("runtime/proc.go", "if preempted && sched.gcwaiting.Load() {",
		"if gp.bubble != nil { bubbleQueue.pushBack(gp) } else if preempted && sched.gcwaiting.Load() {")
	insertBefore("runtime/proc.go", "// Poll network.\n", "if gp := bubbleQueue.pop(); gp != nil { return gp, false, false }")
	addEdit("runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn 1")
	// Repair's CPU throttle must not depend on the machine that runs the seed.
	addEdit("runtime/debug.go", "return int(numCPUStartup)", "return 4")

	// The collector runs while the whole bubble is blocked, and empties no pool.
	insertBefore("runtime/synctest.go", "\t\tlock(&bubble.mu)\n\t\tif bubble.active < 0 {",
		"if marked := gcController.heapMarked; gcController.heapLive.Load() > marked+min(2*marked, 1<<30)+128<<20 { GC() }")
	insertBefore("sync/pool.go", "// Drop victim caches from all pools.", "if true { return }")

	// Select, simultaneous timers and math/rand draw from one sequence. Maps depend only on virtual time, because a weak cache
	// creates maps at times that depend on the collector.
	addEdit("runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})")
	insertBefore("runtime/rand.go", "// Note: We avoid acquirem here", "if bubble := getg().bubble; bubble != nil { return mixBits(uint64(bubble.now)) }")
	addEdit("runtime/select.go", "j := cheaprandn(uint32(norder + 1))", "j := uint32(drawUserValue() % uint64(norder+1))")
	addEdit("runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(drawBubbleValue())")
	// A timer draws when it enters the heap, so whether a stopped one is still there must not depend on the heap's layout.
	addEdit("runtime/time.go", "\tts.cleanHead()\n", "\tif !t.isFake { ts.cleanHead() }\n")
	for _, path := range []string{"math/rand/rand.go", "math/rand/v2/rand.go"} {
		addEdit(path, "//go:linkname runtime_rand runtime.rand", "//go:linkname runtime_rand runtime.drawUserValue")
	}
	for _, name := range []string{"map.go", "table.go", "runtime.go", "runtime_fast32.go", "runtime_fast64.go"} {
		addEdit("internal/runtime/maps/"+name, "typ.Hasher(", "hashKey(typ, ")
	}
	// A table whose keys have one hash cannot be split.
	addEdit("internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192\n"+hashDeclarations)
	return edits
}

// buildExecutable builds this package with edits and a deterministic runtime, and returns the path of the executable.
func buildExecutable(t *testing.T, edits ...overlay.Edit) string {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	overlayPath := overlay.Write(t, append(listRuntimeEdits(strings.TrimSpace(string(root))), edits...)...)
	executable := filepath.Join(t.TempDir(), "simulation.test")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", executable, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}
