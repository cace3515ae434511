package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

// smallFileBytes is the size below which a file is too small to be a genome file. A cluster that takes no larger one refuses writes.
const smallFileBytes = 50_000_000

// addSpace says what still fits. A server counts as full in the map only for some seconds after a refusal, because smaller writes
// may still succeed, so this goes by the servers' free space.
func (r *Report) addSpace(config *topology.Config, clusterMap *topology.Map) {
	if err := clusterMap.CheckWritable(config); err != nil {
		r.WriteRefusal = err.Error()
	} else if len(r.listFullServers()) > 0 {
		var largestBytes int64
		for _, placement := range clusterMap.Placements {
			if placement.Successor == 0 && placement.Validate(config) == nil {
				largestBytes = max(largestBytes, r.computeLargestFile(config, clusterMap, placement.ListServers(config)))
			}
		}
		if largestBytes < topology.OrdinaryFileBytes {
			r.LargestFileBytes = &largestBytes
		}
		if largestBytes < smallFileBytes {
			r.WriteRefusal = fmt.Sprintf("too many servers are so full that only small files fit, of up to about %s; delete objects or add a group",
				FormatBytes(largestBytes))
		}
	}
	r.Healthy = r.Healthy && r.WriteRefusal == "" && len(r.listFullServers()) == 0
}

// computeLargestFile returns the size of the largest file whose shares satisfy the write rule on servers, by share index, at any dimension.
func (r *Report) computeLargestFile(config *topology.Config, clusterMap *topology.Map, servers []topology.ServerID) (fileBytes int64) {
	accepting, _ := clusterMap.ClassifyServers(servers)
	getRoom := func(index int) int64 {
		if server := r.FindServer(servers[index]); server.Up {
			return server.AvailableBytes
		}
		return topology.OrdinaryFileBytes // Only the caller cannot reach it.
	}
	var holders mrlrc.ShareSet
	indexes := slices.SortedFunc(accepting.All(), func(a, b int) int { return cmp.Compare(getRoom(b), getRoom(a)) })
	for _, index := range indexes {
		holders.Add(index)
		if dimension := config.SelectDimension(holders); dimension != 0 {
			fileBytes = max(fileBytes, getRoom(index)*int64(dimension-config.RandomCount))
		}
	}
	return fileBytes
}

// listFullServers returns the full and nearly full servers of the groups that have a placement.
func (r *Report) listFullServers() (names []string) {
	for _, group := range r.Groups {
		for _, server := range group.Servers {
			if group.PlacementCount > 0 && server.Up && (server.Full || server.IsNearlyFull) {
				names = append(names, server.ID.String())
			}
		}
	}
	return names
}

// describeFullDisks returns "" if no disk is full.
func (r *Report) describeFullDisks() string {
	names := r.listFullServers()
	if len(names) == 0 {
		return ""
	}
	description := FormatCount(len(names), "disk is", "disks are") + " full or nearly full: " + formatNames(names)
	if r.LargestFileBytes != nil {
		description += "; files of up to about " + FormatBytes(*r.LargestFileBytes) + " still fit"
	}
	return description
}

// listExhaustedVoters returns the voters that answer but have used up their reserve, if they explain a catalog without a quorum.
// If no server knows the voters, any server may be one.
func (r *Report) listExhaustedVoters() (names []string) {
	voterCount, answerCount := 0, 0
	for server := range r.AllServers() {
		if len(r.Voters) > 0 && !slices.Contains(r.Voters, server.ID) {
			continue
		}
		if voterCount++; server.hasAnswered() {
			answerCount++
		}
		if server.hasAnswered() && server.TotalBytes > 0 && server.FreeBytes < server.ReservedBytes/2 {
			names = append(names, server.ID.String())
		}
	}
	if answerCount < quorum.GetSize(voterCount) {
		return nil
	}
	return names
}

func formatNames(names []string) string {
	text := strings.Join(names[:min(len(names), maxNamedServerCount)], ", ")
	if len(names) > maxNamedServerCount {
		text += fmt.Sprintf(" and %d more", len(names)-maxNamedServerCount)
	}
	return text
}
