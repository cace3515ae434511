package repair

import (
	"math"

	"github.com/tinmoor/coset/internal/topology"
)

// The estimated CPU time of repair work, in seconds, for both ends of a message. See journal/repair-pacing.md.
const (
	// dialCost is the cost of a connection, and messageCost that of a call without its bytes.
	dialCost    = 2.1e-3
	messageCost = 250e-6
	// itemCost is the cost of naming one segment in a message, and of finding its share.
	itemCost        = 1e-6
	sentByteCost    = 3e-9
	entropyByteCost = 6e-9
	diskRangeCost   = 5e-6
	diskByteCost    = 1e-9
	// urgencyFactor divides a job's cost once for each level of Plan.Urgency.
	urgencyFactor = 3
	// localWidthFactor speeds up local repair, which has few servers and costs 6 times as much per rebuilt byte.
	localWidthFactor = 3
)

// stage is a part of a job that several servers perform at the same time.
type stage int

const (
	keyConnecting stage = iota
	dataConnecting
	keyDrawing
	keySending
	dataDrawing
	dataSending
	shareReading
	blindedSending
	aggregateSending
	shareWriting
	stageCount
)

// stageCosts holds, for each stage, the CPU seconds of all its servers divided by the job's width. Every server of
// a stage charges that amount, in equal parts for its steps. So they end together however unequal their work is,
// and the job as a whole uses the CPU share times its width in every stage.
type stageCosts [stageCount]float64

// GetWidth returns the number of CPU shares that one stream of local or global jobs may use.
func GetWidth(config *topology.Config, isLocal bool) float64 {
	if isLocal {
		return float64(localWidthFactor * config.Shape.GroupSize)
	}
	return float64(config.CountShares())
}

func (p *validPlan) estimateStageCosts(itemCount int) (costs stageCosts) {
	helperCount, targetCount := float64(len(p.helpers)), float64(len(p.targets))
	jobBytes := float64(p.KeyBytes + p.DataBytes)
	getMessageCost := func(length float64) float64 { return messageCost + length*sentByteCost }
	if p.KeyBytes > 0 {
		messageCount := helperCount * ((helperCount-1)/2 + targetCount)
		costs[keyConnecting] = messageCount * dialCost
		costs[keyDrawing] = messageCount * float64(p.KeyBytes) * entropyByteCost
		costs[keySending] = messageCount * getMessageCost(float64(p.KeyBytes))
	}
	messageCount := float64(len(p.Dealers) * len(p.receivers))
	costs[dataConnecting] = messageCount * dialCost
	costs[dataDrawing] = messageCount * float64(p.dealtBytes) * entropyByteCost
	costs[dataSending] = messageCount * getMessageCost(float64(p.dealtBytes))
	diskCost := float64(itemCount)*diskRangeCost + jobBytes*diskByteCost
	costs[shareReading], costs[shareWriting] = helperCount*diskCost, targetCount*diskCost
	costs[blindedSending] = helperCount * getMessageCost(jobBytes)
	// Forwarding processing nodes send one after the other, so each charges only its own messages.
	costs[aggregateSending] = targetCount * getMessageCost(jobBytes)
	for stage := range costs {
		costs[stage] /= p.width * math.Pow(urgencyFactor, float64(p.Urgency))
	}
	return costs
}

// EstimateCost returns the CPU seconds of job on open connections, divided by its width. It is 0 for an invalid plan.
func EstimateCost(config *topology.Config, job *Job) float64 {
	plan, err := validatePlan(config, &job.Plan)
	if err != nil {
		return 0
	}
	costs := plan.estimateStageCosts(len(job.Items))
	total := float64(len(plan.Processors)-1) * costs[aggregateSending]
	for _, cost := range costs[keyDrawing:] {
		total += cost
	}
	return total + float64(len(plan.ListParticipants()))*(EstimateCallCost(len(job.Items), true)+messageCost)/plan.width
}

// EstimateCallCost returns the CPU seconds of one call that names itemCount segments.
func EstimateCallCost(itemCount int, isConnected bool) float64 {
	cost := messageCost + float64(itemCount)*itemCost
	if !isConnected {
		cost += dialCost
	}
	return cost
}
