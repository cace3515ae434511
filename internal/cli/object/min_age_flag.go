package object

import (
	"regexp"
	"strconv"
	"time"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/filesync"
)

var (
	// longAgePattern matches the ages of rclone that PastTime does not: a number of seconds, months or years.
	longAgePattern = regexp.MustCompile(`^(\d{1,9}(?:\.\d+)?)([My]?)$`)
	longAgeSeconds = map[string]float64{"": 1, "M": 30 * 86400, "y": 365 * 86400}
)

// minAgeFlag is the value of --min-age.
type minAgeFlag filesync.MinAge

func (a *minAgeFlag) String() string { return "" }

func (a *minAgeFlag) Type() string { return "duration" }

func (a *minAgeFlag) Set(text string) error {
	if duration, err := time.ParseDuration(text); text == "off" || err == nil && duration == 0 {
		*a = minAgeFlag{IsSet: true}
		return nil
	}
	a.IsSet = true
	if match := longAgePattern.FindStringSubmatch(text); match != nil {
		count, _ := strconv.ParseFloat(match[1], 64)
		text = strconv.FormatFloat(count*longAgeSeconds[match[2]], 'f', -1, 64) + "s"
	}
	return (*base.PastTime)(&a.Limit).Set(text)
}
