package base

import (
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/xhit/go-str2duration/v2"

	"github.com/tinmoor/coset/internal/topology"
)

// RegisterTimingFlags adds a flag for each duration. The present values are the defaults.
func RegisterTimingFlags(command *cobra.Command, timing *topology.Timing) {
	flags := command.Flags()
	flags.Var((*PositiveDuration)(&timing.GracePeriod), "grace-period", "how long a group may be down before its placements move")
	flags.Var((*PositiveDuration)(&timing.Retention), "retention", "how long a superseded or deleted version stays readable for reads in progress")
	flags.Var((*PositiveDuration)(&timing.UploadWindow), "upload-window", "longest time to write one segment")
	flags.Var((*PositiveDuration)(&timing.UploadExpiry), "upload-expiry", "age at which an unfinished multipart upload is aborted")
	flags.Var((*PositiveDuration)(&timing.SweepInterval), "sweep-interval", "time between two comparisons of a server's shares with the catalog")
	flags.Var((*PositiveDuration)(&timing.ScrubInterval), "scrub-interval", "time between two checks of all shares, on each disk and against each other")
	flags.Var((*optionalInterval)(&timing.RenewalInterval), "renewal-interval", "time between two renewals of the shares of all keys, or never")
}

// optionalInterval is a PositiveDuration that is negative for "never".
type optionalInterval time.Duration

func (i *optionalInterval) Set(text string) error {
	if text == "never" {
		*i = -1
		return nil
	}
	return (*PositiveDuration)(i).Set(text)
}

func (i *optionalInterval) String() string {
	if *i < 0 {
		return "never"
	}
	return (*PositiveDuration)(i).String()
}

func (i *optionalInterval) Type() string { return "duration" }

// PositiveDuration is a flag value that refuses zero and negative durations.
type PositiveDuration time.Duration

func (d *PositiveDuration) Set(text string) error {
	duration, err := str2duration.ParseDuration(text)
	if err != nil || duration <= 0 {
		return errors.New("expected a positive duration such as 90s, 15m, 24h or 30d")
	}
	*d = PositiveDuration(duration)
	return nil
}

func (d *PositiveDuration) String() string { return time.Duration(*d).String() }

func (d *PositiveDuration) Type() string { return "duration" }
