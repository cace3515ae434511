package health

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// reachTimeout is how long all servers together have for their handshakes and first answers.
const reachTimeout = 10 * time.Second

// LabReport is the cluster as one client machine sees it. Any certificate suffices for it.
type LabReport struct {
	Client               string       `json:"client"`
	CertificateExpiresAt time.Time    `json:"certificate_expires_at"`
	Zones                []ZoneReport `json:"zones"`
	// The rates count share bytes. They are 0 if no server answers.
	UploadBytesPerSecond   int64 `json:"upload_bytes_per_second"`
	DownloadBytesPerSecond int64 `json:"download_bytes_per_second"`
	// ReducedFileCounts holds, by readable bucket, the files that have a segment below the full dimension.
	ReducedFileCounts map[string]int `json:"reduced_file_counts"`
	Findings          []Finding      `json:"findings"`
}

// ZoneReport is one zone as a client machine sees it.
type ZoneReport struct {
	Zone           int `json:"zone"`
	ServerCount    int `json:"server_count"`
	ReachableCount int `json:"reachable_count"`
	// RoundTripSeconds is the median of the reachable servers.
	RoundTripSeconds float64 `json:"round_trip_seconds"`
}

// CheckLab contacts every server, and fills the client's link for five seconds in each direction.
// timeout bounds each step that needs the catalog.
func CheckLab(ctx context.Context, cluster *session.Session, timeout time.Duration) (*LabReport, error) {
	self := cluster.Credentials.GetSelf()
	report := &LabReport{Client: self.Name, CertificateExpiresAt: self.NotAfter, ReducedFileCounts: map[string]int{}, Findings: []Finding{}}
	// The map brings the newest signed configuration, and so the list of servers.
	mapContext, cancel := context.WithTimeout(ctx, min(timeout, reachTimeout))
	clusterMap, mapErr := cluster.Catalog.RefreshMap(mapContext)
	cancel()
	if err := cluster.Credentials.CheckPeer(self); err != nil {
		report.addFinding("ask an administrator for a new certificate, after a check of this machine's clock", "%v", err)
		return report, nil
	}
	if time.Until(self.NotAfter) < identity.ExpiryWarningPeriod {
		report.addFinding("ask an administrator to renew it", "the certificate expires on %s", self.NotAfter.Format(time.DateOnly))
	}
	reachable := report.checkZones(cluster, clusterMap, callServers(ctx, cluster))
	if len(reachable) > 0 {
		report.UploadBytesPerSecond = measureBandwidth(ctx, cluster, reachable, true)
		report.DownloadBytesPerSecond = measureBandwidth(ctx, cluster, reachable, false)
		if err := cmp.Or(mapErr, report.countReducedFiles(ctx, cluster, timeout)); err != nil {
			report.addFinding("remove any cause above; if there is none, tell an administrator", "the catalog does not answer: %v", err)
		}
	}
	return report, ctx.Err()
}

func (r *LabReport) addFinding(action, problemFormat string, arguments ...any) {
	r.Findings = append(r.Findings, Finding{fmt.Sprintf(problemFormat, arguments...), action})
}

// callServers returns the result of an empty call to each server. The calls follow the handshakes, whose bytes would delay them.
func callServers(ctx context.Context, cluster *session.Session) []*transport.Call {
	servers := cluster.Credentials.GetConfig().ListServers()
	calls := make([]*transport.Call, len(servers))
	var callers sync.WaitGroup
	for range 2 {
		callContext, cancel := context.WithTimeout(ctx, reachTimeout)
		for index, server := range servers {
			if calls[index] == nil || calls[index].Err == nil {
				callers.Add(1)
				calls[index] = &transport.Call{
					Request: shareapi.MeasureLink.NewMessage(&shareapi.MeasureLinkRequest{}, nil),
					OnDone:  func(*transport.Call) { callers.Done() },
				}
				cluster.Transport.Go(callContext, server, calls[index], nil)
			}
		}
		callers.Wait()
		cancel()
	}
	return calls
}

// checkZones returns the servers that answered. clusterMap is nil if the catalog did not.
func (r *LabReport) checkZones(cluster *session.Session, clusterMap *topology.Map,
	calls []*transport.Call) (reachable []topology.ServerID) {
	config := cluster.Credentials.GetConfig()
	for zone := range config.Shape.ZoneCount {
		var roundTrips []time.Duration
		var blocked []*transport.Call
		report := ZoneReport{Zone: zone}
		for _, call := range calls {
			if group := config.FindGroup(call.Server.Group); group == nil || group.Zone != zone {
				continue
			}
			if report.ServerCount++; call.Err == nil {
				reachable, roundTrips = append(reachable, call.Server), append(roundTrips, call.TransitTime)
			} else if clusterMap == nil || clusterMap.GetServer(call.Server).Up {
				blocked = append(blocked, call)
			}
		}
		if report.ReachableCount = len(roundTrips); len(roundTrips) > 0 {
			slices.Sort(roundTrips)
			report.RoundTripSeconds = roundTrips[len(roundTrips)/2].Seconds()
		}
		r.Zones = append(r.Zones, report)
		if len(blocked) > 0 {
			r.explainBlockedServers(config, zone, blocked)
		} else if len(roundTrips) == 0 {
			r.addFinding("nothing on this machine; files written meanwhile have a lower dimension, so run this check again afterwards",
				"zone %d is down, as the cluster knows", zone)
		}
	}
	return reachable
}

func (r *LabReport) explainBlockedServers(config *topology.Config, zone int, blocked []*transport.Call) {
	first, action := blocked[0], "ask your network's administrator to allow TCP connections from this machine to every server's address"
	if errcode.GetCode(first.Err) == errcode.Permission {
		action = "ask an administrator for new credential files"
	}
	address, _ := config.GetAddress(first.Server)
	r.addFinding(action, "this machine cannot use %s of zone %d that may be up, such as %s at %s: %v",
		FormatCount(len(blocked), "server", "servers"), zone, first.Server, address, first.Err)
}

// countReducedFiles examines the readable buckets for at most timeout, after which the counts are lower bounds.
func (r *LabReport) countReducedFiles(ctx context.Context, cluster *session.Session, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	buckets, err := cluster.Catalog.ListBuckets(ctx)
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		if !cluster.Credentials.GetSelf().CanRead(bucket.Name) {
			continue
		}
		count := 0
		for page := (&catalog.ListResponse{IsTruncated: true}); err == nil && page.IsTruncated; {
			request := catalog.ListRequest{Bucket: bucket.Name, StartAfter: page.NextStartAfter}
			if page, err = cluster.Catalog.ListReduced(ctx, request); err == nil {
				count += len(page.Objects)
			}
		}
		if r.ReducedFileCounts[bucket.Name] = count; count > 0 {
			r.addFinding("once all zones are up, run coset rewrite -r --reduced-only "+bucket.Name,
				"%s stored below dimension %d", FormatCount(count, "file of bucket "+bucket.Name+" is", "files of bucket "+bucket.Name+" are"),
				cluster.Credentials.GetConfig().Dimension)
		}
		if err != nil {
			r.addFinding("run coset ls --reduced on it and on the later buckets",
				"the search for files of a lower dimension ended in bucket %s: %v",
				bucket.Name, err)
			break
		}
	}
	return nil
}
