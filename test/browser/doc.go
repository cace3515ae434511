// Package browser tests the dashboard, and reads through the gateway from another origin, in Chromium.
package browser
