package gf64

//go:generate go run -C _generator . -out ../generated_amd64.s -stubs ../generated_amd64.go -pkg gf64

const (
	// maxKernelColumns is the number of inputs that fit in an assembly kernel's stack frame.
	maxKernelColumns = 64
	// maxKernelLength bounds the bytes per buffer in one kernel call, because the Go
	// scheduler cannot preempt assembly.
	maxKernelLength = 16 << 10
)

// kernel is one implementation of the arithmetic. Its functions check no bounds.
type kernel struct {
	name   string
	mul    func(a, b uint64) uint64
	mulAdd func(destination, source []uint64, factor uint64)
	dot    func(weights []uint64, data []byte) uint64
	// sum sets bytes [start, end) of output to the sum of one or more inputs.
	sum func(output []byte, inputs [][]byte, start, end int)
	// apply sets bytes [start, end) of outputs[r] to addends[r] + (row r) * inputs, for one or
	// more outputs and 1 to maxKernelColumns inputs. addends is empty or as long as outputs.
	// packRows defines the layout of packedRows.
	apply func(packedRows []uint64, outputs, addends, inputs [][]byte, start, end int)
	// applyTiles, if not nil, is apply for a prefix of [start, end) on which it is faster. It
	// returns the end of that prefix.
	applyTiles func(p *panel, outputs, addends, inputs [][]byte, start, end int) int
}

// activeKernel is the fastest kernel that the CPU supports.
var activeKernel = listKernels()[0]

// listKernels returns the kernels that the CPU supports, fastest first.
func listKernels() []kernel { return append(listAssemblyKernels(), portableKernel) }

// GetKernelName returns the name of the kernel in use, such as "avx512".
func GetKernelName() string { return activeKernel.name }
