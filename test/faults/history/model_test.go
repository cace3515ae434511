package history

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// referenceModel is the plain register, in which a change with an unknown outcome never returns.
var referenceModel = porcupine.Model{
	Init: func() any { return Absent },
	Step: func(state, input, _ any) (bool, any) {
		event := input.(Event)
		switch {
		case !event.IsChange:
			return state == event.Value, state
		case event.Condition == IfEqual && state != event.Expected, event.Condition == IfPresent && state == Absent:
			return event.Outcome != Succeeded, state
		default:
			return event.Outcome != Mismatched, event.Value
		}
	},
}

func drawOperation(random *rand.Rand, index int) porcupine.Operation {
	earlierValue := Value(random.IntN(index+2) - 1)
	event := []Event{
		{Value: earlierValue}, {Value: Value(index - 1)}, {Value: Absent},
		{IsChange: true, Value: Value(index)},
		{IsChange: true, Value: Value(index), Outcome: Unknown},
		{IsChange: true, Value: Value(index), Condition: IfEqual, Expected: Absent, Outcome: Outcome(random.IntN(2))},
		{IsChange: true, Value: Absent, Condition: IfPresent, Outcome: Outcome(random.IntN(3))},
		{IsChange: true, Value: Value(index), Condition: IfEqual, Expected: earlierValue, Outcome: Outcome(random.IntN(2))},
	}[random.IntN(8)]
	call := int64(100*index + random.IntN(100))
	return porcupine.Operation{Input: event, Call: call, Return: call + 1 + random.Int64N(400)}
}

func TestReducedHistoriesAgreeWithTheReference(t *testing.T) {
	random, legalCount := rand.New(rand.NewPCG(1, 1)), 0
	const historyCount = 40_000
	for range historyCount {
		var operations []porcupine.Operation
		for index := range 7 {
			operation := drawOperation(random, index)
			// A client can name only a value that it has seen, so each condition follows a read.
			if event := operation.Input.(Event); event.Condition == IfEqual && event.Expected != Absent {
				operations = append(operations, porcupine.Operation{Input: Event{Value: event.Expected}, Call: operation.Call - 50, Return: operation.Call - 1})
			}
			operations = append(operations, operation)
		}
		reference := slices.Clone(operations)
		for index, operation := range reference {
			if operation.Input.(Event).Outcome == Unknown {
				reference[index].Return = math.MaxInt64
			}
		}
		isLegal := porcupine.CheckOperations(referenceModel, reference)
		require.Equal(t, isLegal, porcupine.CheckOperations(model, reduceOperations(operations)), "%+v", operations)
		if isLegal {
			legalCount++
		}
	}
	require.Greater(t, legalCount, historyCount/20)
	require.Less(t, legalCount, historyCount*9/10)
}
