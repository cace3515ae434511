// Package liars tests whole clusters in which some servers lie: no file may be lost, and repair must finish without them.
package liars
