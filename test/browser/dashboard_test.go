package browser

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/dashboard"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

const token = "a token with é, + and 100%"

// fixture is a dashboard of 10 groups whose reports the test writes. test/monitoring has one of a running cluster.
type fixture struct {
	page
	url string
	// change edits each healthy report.
	change atomic.Pointer[func(context.Context, *health.Report) error]
	// suspension is held while the dashboard answers no request.
	suspension sync.RWMutex
}

func newHealthyReport(config *topology.Config) *health.Report {
	report := &health.Report{Healthy: true, ServersTotal: 150, ServersUp: 150, SurvivableLosses: 4, Repair: health.RepairReport{IsSurveyComplete: true}}
	report.Voters = config.InitialVoters
	for _, group := range config.Groups {
		groupReport := health.GroupReport{ID: group.ID.String(), Zone: group.Zone, State: "active", PlacementCount: 2}
		for _, id := range config.ListGroupServers(group.ID) {
			server := health.ServerReport{ID: id, Up: true, CertificateExpiresAt: time.Now().AddDate(1, 0, 0)}
			server.Version = "v1.2.3"
			groupReport.Servers = append(groupReport.Servers, server)
		}
		report.Groups = append(report.Groups, groupReport)
	}
	return report
}

func startDashboard(t *testing.T, fragment string) *fixture {
	return startFailingDashboard(t, fragment, nil)
}

// startFailingDashboard is startDashboard whose reports fail with err until the test sets one.
func startFailingDashboard(t *testing.T, fragment string, err error) *fixture {
	t.Parallel()
	f := new(fixture)
	identities := identitytest.NewCluster(t, identitytest.NewConfig(10))
	identities.AddSpare(topology.NewSpareID(3, 0), "10.0.3.100:7400")
	identities.AddSpare(topology.NewSpareID(3, 1), "10.0.3.101:7400")
	credentials := identities.NewAdministratorCredentials()
	f.change.Store(new(func(context.Context, *health.Report) error { return err }))
	handler, startErr := dashboard.Start(t.Context(), dashboard.Options{
		Token: token, Credentials: credentials,
		FetchReport: func(ctx context.Context) (*health.Report, error) {
			report := newHealthyReport(credentials.GetConfig())
			return report, (*f.change.Load())(ctx, report)
		},
		CheckLabCertificates: func(context.Context) []health.Finding { return nil },
	})
	require.NoError(t, startErr)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		f.suspension.RLock()
		defer f.suspension.RUnlock()
		handler.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	f.url, f.page = server.URL+"/", openPage(t, server.URL+"/"+fragment)
	return f
}

const tokenFragment = "#a%20token%20with%20%C3%A9,%20+%20and%20100%25"

func (f *fixture) setReport(change func(*health.Report)) {
	f.change.Store(new(func(_ context.Context, report *health.Report) error { change(report); return nil }))
}

func TestOldDataIsNeverGreen(t *testing.T) {
	f := startDashboard(t, tokenFragment)
	requireStale := func(cause string) {
		f.waitForText("state", "Out of date: "+cause)
		require.Regexp(t, `^Updated \d+ s ago$`, f.getText("age"))
		require.NotRegexp(t, `150 of 150|4 servers`, f.getText("figures"))
		require.NotEqual(t, f.getBackground(".legend .server.up"), f.getBackground("#zones .server"))
		require.Contains(t, f.getText("details"), "Stateunknown")
		require.NotRegexp(t, "none|Free|voter", f.getText("details"))
		require.NotRegexp(t, `now \d|ago`, f.getText("plots"))
		require.Equal(t, "g00s00: unknown", f.evaluate(`document.querySelector("#zones .server").ariaLabel`))
	}
	f.waitForText("plots", "now 0")
	f.runSteps(chromedp.Click(`[data-server="g07s10"]`))
	f.waitForText("details", "Stateup")
	f.waitForText("state", "Healthy")
	require.Equal(t, f.getBackground(".legend .server.up"), f.getBackground("#zones .server.up"))
	func() {
		f.suspension.Lock()
		defer f.suspension.Unlock()
		requireStale("the dashboard")
	}()
	f.waitForText("state", "Healthy")

	f.change.Store(new(func(context.Context, *health.Report) error { return errors.New("none of the 150 servers answers") }))
	requireStale("none of the 150 servers answers")
	f.setReport(func(*health.Report) {})
	f.waitForText("state", "Healthy")

	f.change.Store(new(func(context.Context, *health.Report) error { <-t.Context().Done(); return nil }))
	requireStale("the dashboard has no newer report")
}

func TestEachStateHasItsReasonAndNextStep(t *testing.T) {
	f := startDashboard(t, tokenFragment)
	f.setReport(func(report *health.Report) {
		report.Healthy, report.Repair.MovingPlacementCount, report.Groups[3].State = false, 2, "maintenance"
		report.Repair.RemainingBytes = 5_000_000
	})
	f.waitForText("state", "Degraded: 2 placements are moving")
	require.Contains(t, f.getText("zones"), "g03 maintenance")
	require.Contains(t, f.getText("figures"), "repair: 5 MB leftFiles", "no estimate is shown before the rate is steady")
	degradedColor := f.getBackground("#state")

	f.setReport(func(report *health.Report) { report.Healthy, report.SurvivableLosses = false, -1 })
	f.waitForText("state", "Some files are unreadable")
	require.NotEqual(t, degradedColor, f.getBackground("#state"))
	require.Contains(t, f.getText("findings"), "Next step: every server is up, so run coset admin list-unreadable")
	criticalColor := f.getBackground("#state")

	for cause, change := range map[string]func(*health.Report){
		"Writes are refused: too many servers are full": func(report *health.Report) { report.WriteRefusal = "too many servers are full" },
		"The safety margin is unknown":                  func(report *health.Report) { report.IsMarginUnknown = true },
		"The catalog cannot be reached from here":       func(report *health.Report) { report.CatalogError, report.IsCallerCutOff = "timeout", true },
	} {
		f.setReport(func(report *health.Report) { report.Healthy = false; change(report) })
		f.waitForText("state", cause)
		require.Equal(t, criticalColor, f.getBackground("#state"))
		require.NotContains(t, f.getText("findings"), "recover-catalog")
	}

	f.setReport(func(report *health.Report) { report.Healthy, report.CatalogError = false, "no leader" })
	f.waitForText("state", "No catalog quorum")
	require.NotEqual(t, degradedColor, f.getBackground("#state"))
	require.Contains(t, f.getText("findings"), "coset admin recover-catalog")
	require.Contains(t, f.getText("plots"), "Degraded segmentsnow –")
}

func TestServerCanBeFoundInEveryWay(t *testing.T) {
	f := startDashboard(t, tokenFragment)
	f.waitForText("state", "Healthy")
	f.setReport(func(report *health.Report) {
		report.Healthy, report.ServersUp = false, 149
		report.Groups[7].Servers[11] = health.ServerReport{ID: topology.ServerID{Group: 7, Slot: 11}, Error: "<b>connection refused</b>"}
	})
	f.waitForText("state", "Degraded: 1 of 150 servers is down")
	f.runSteps(chromedp.Click(`[data-server="g07s10"]`))
	f.waitForText("details", "g07s10")
	f.runSteps(chromedp.KeyEvent(kb.Tab))
	for _, expected := range []string{"Serverg07s11", "g07s11..invalid:1", "v1.2.3", "<b>connection refused</b>"} {
		f.waitForText("details", expected)
	}
	require.Equal(t, "11", f.evaluate(`document.activeElement.firstChild.data`))

	// Refreshes keep the focus and the selection.
	f.evaluate(`getSelection().selectAllChildren(document.querySelector("#findings li:last-child"))`)
	selection := f.evaluate(`getSelection()`)
	require.Contains(t, selection, "unreachable: g07s11")
	time.Sleep(5 * time.Second)
	require.Equal(t, []string{"g07s11", selection}, []string{f.evaluate(`document.activeElement.dataset.server`), f.evaluate(`getSelection()`)})

	require.Equal(t, "true", f.evaluate(`find("g09s04", false, false, true)`))
	f.runSteps(chromedp.SendKeys("#search", "G02S03"))
	f.waitForText("details", "Serverg02s03")
	f.runSteps(chromedp.EmulateViewport(360, 700))
	require.Equal(t, "true", f.evaluate(`innerWidth === 360 && document.documentElement.scrollWidth <= 360`))
}

func TestDetailsShowProblemsAndNeverCoverTheFocus(t *testing.T) {
	f := startDashboard(t, tokenFragment)
	f.setReport(func(report *health.Report) { report.SurvivableLosses, report.Groups[2].Servers[3].DamageCount = 1, 20 })
	f.waitForText("findings", "g02s03 (20)")
	require.Contains(t, f.getText("figures"), "1 serverfurther")
	f.runSteps(chromedp.SendKeys("#search", "g02s03"))
	f.waitForText("details", "Last errordropped corrupt shares")
	require.Contains(t, f.getText("details"), "Warningscorrupt shares dropped since start (20)")
	f.runSteps(chromedp.SendKeys("#search", "9"))
	f.waitForText("search-result", "No server")
	require.Empty(t, f.getText("details"))

	f.runSteps(chromedp.EmulateViewport(360, 500))
	for range 80 {
		f.runSteps(chromedp.KeyEvent(kb.Tab))
		require.Equal(t, "true", f.evaluate(`(({ left, bottom }) =>
			document.activeElement.contains(document.elementFromPoint(left + 4, bottom - 4)))(document.activeElement.getBoundingClientRect())`))
	}
	focusedID := f.evaluate(`document.activeElement.dataset.server`)
	require.Contains(t, f.getText("details"), "Server"+focusedID)
	require.Empty(t, f.getText("search-result"))
	f.runSteps(chromedp.KeyEvent(kb.Escape))
	require.Empty(t, f.getText("details"))
	f.runSteps(chromedp.KeyEvent(kb.Enter), chromedp.Click("#details button"))
	require.Empty(t, f.getText("details"))
	require.Equal(t, focusedID, f.evaluate(`document.activeElement.dataset.server`))
}

func TestTokenIsTakenWithoutAReload(t *testing.T) {
	f := startDashboard(t, "#abc%")
	f.waitForText("state", "it ends in the access token")
	require.Empty(t, f.getText("zones"))
	f.evaluate(`location.assign("` + f.url + tokenFragment + `")`)
	f.waitForText("state", "Healthy")
	require.Equal(t, f.url, f.evaluate(`location.href`))
}

func TestUnreachableServersAreUnknown(t *testing.T) {
	f := startDashboard(t, tokenFragment)
	setOutage := func(isUnconfirmed bool) {
		f.setReport(func(report *health.Report) {
			report.Healthy, report.CatalogError, report.IsCallerCutOff, report.ServersUp, report.StoredBytes = false, "timeout", isUnconfirmed, 30, 7000
			for server := range report.AllServers() {
				if server.ID.Group%5 != 0 {
					server.Up, server.IsOutageUnconfirmed = false, isUnconfirmed
				}
			}
		})
	}
	countTiles := func(class string) string {
		return f.evaluate(`String(document.querySelectorAll("#zones .server.` + class + `").length)`)
	}
	setOutage(true)
	f.waitForText("state", "cannot be reached from here")
	require.Equal(t, []string{"120", "0"}, []string{countTiles("unknown"), countTiles("down")})
	require.Regexp(t, "Servers upat least 30 of 150120 unknown.*Storedunknownunknown", f.getText("figures"))
	setOutage(false)
	f.waitForText("state", "No catalog quorum")
	require.Equal(t, []string{"0", "120"}, []string{countTiles("unknown"), countTiles("down")})
	require.Regexp(t, "Servers up30 of 150.*Stored7 kB", f.getText("figures"))
}

func TestDashboardStartsWithoutTheClusterAndRepeatsTheSearch(t *testing.T) {
	f := startFailingDashboard(t, tokenFragment, errcode.New(errcode.Unavailable, "none of the 150 servers answers: start them"))
	f.waitForText("state", "None of the 150 servers answers: start them")
	f.runSteps(chromedp.SendKeys("#search", "g03"))
	f.waitForText("search-result", "Waiting for the first report.")
	f.setReport(func(*health.Report) {})
	f.waitForText("details", "Serverg03s00")
	require.Empty(t, f.getText("search-result"))
}

func TestSparesStandbysAndRenewalAreShown(t *testing.T) {
	f := startDashboard(t, tokenFragment)
	serving := health.SpareReport{ID: topology.NewSpareID(3, 0), State: health.SpareServing, Server: &topology.ServerID{Group: 3, Slot: 7}}
	standby := health.SpareReport{ID: topology.NewSpareID(3, 1), State: health.SpareStandby, Server: &topology.ServerID{Group: 3, Slot: 8}}
	f.setReport(func(report *health.Report) {
		report.Spares = []health.SpareReport{serving, standby}
		report.Renewal = health.RenewalReport{IsRunning: true, DueSegmentCount: 12}
		server := report.FindServer(*serving.Server)
		server.Spare = &serving.ID
		server.IsPrimaryReturning = true
		server.PrimaryProblem = "its disk has no room"
	})
	f.waitForText("figures", "0 of 2 spares free, 1 serving, 1 standby")
	require.Contains(t, f.getText("figures"), "renewal: 12 segments left")
	require.Equal(t, "g03s07: served by spare g03x00", f.evaluate(`document.querySelector("#zones .server.replaced").ariaLabel`))
	require.NotEqual(t, f.getBackground(".legend .server.up"), f.getBackground("[data-server=g03s07]"))
	for _, search := range []struct{ query, expected string }{
		{"g03x01", "Spareg03x01Statestandby for g03s08"},
		{"g03x00", "standby: its disk has no room"},
		{"10.0.3.101", "Spareg03x01"},
		{"g03s07..invalid", "Served by spareg03x00"},
	} {
		f.evaluate(`document.getElementById("search").value = ""`)
		f.runSteps(chromedp.SendKeys("#search", search.query))
		f.waitForText("details", search.expected)
	}

	f.change.Store(new(func(context.Context, *health.Report) error { return errors.New("none of the 150 servers answers") }))
	f.waitForText("state", "Out of date")
	require.NotRegexp(t, "0 of 2|serving|renewal", f.getText("figures"))
	require.Equal(t, "g03x01: unknown", f.evaluate(`document.querySelector('[data-server="g03x01"]').ariaLabel`))
}
