package browser

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

const waitTimeout = 2 * time.Minute

// page is one tab of a browser that resolves no host name.
type page struct {
	*testing.T
	ctx context.Context
}

func findBrowser(t *testing.T) (path string) {
	path, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs chromium")
	}
	return path
}

func openPage(t *testing.T, url string) page {
	path := findBrowser(t)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WSURLReadTimeout(waitTimeout),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("disable-quic", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	p := page{t, ctx}
	p.runSteps(chromedp.Navigate(url))
	return p
}

func (p page) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	p.Helper()
	require.NoError(p, chromedp.Do(p.ctx, steps...))
}

// evaluate returns the value of a JavaScript expression, which may be a promise, as a string.
func (p page) evaluate(expression string) string {
	p.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("Promise.resolve("+expression+").then(String)", chromedp.EvalAwaitPromise))
	require.NoError(p, err)
	return value
}

func (p page) getText(id string) string {
	return p.evaluate(`document.getElementById("` + id + `").textContent`)
}

func (p page) waitForText(id, expected string) {
	p.Helper()
	for deadline := time.Now().Add(waitTimeout); !strings.Contains(p.getText(id), expected); time.Sleep(100 * time.Millisecond) {
		require.True(p, time.Now().Before(deadline), "#%s is %q; expected %q in it", id, p.getText(id), expected)
	}
}

func (p page) getBackground(selector string) string {
	return p.evaluate(`getComputedStyle(document.querySelector("` + selector + `")).backgroundColor`)
}
