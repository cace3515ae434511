package wait

import "context"

type cancellationPollKey struct{}

// WithCancellationPoll returns a context that PollCancellation cancels if isCancelled reports true. It is for a
// cancellation that otherwise reaches ctx only asynchronously, such as the close of a client's connection.
func WithCancellationPoll(ctx context.Context, isCancelled func() bool) (context.Context, context.CancelFunc) {
	polled, cancel := context.WithCancel(ctx)
	return context.WithValue(polled, cancellationPollKey{}, func() error {
		if isCancelled() {
			cancel()
		}
		return polled.Err()
	}), cancel
}

// PollCancellation returns ctx.Err() after it has called the function of WithCancellationPoll, if ctx has one.
func PollCancellation(ctx context.Context) error {
	if poll, hasPoll := ctx.Value(cancellationPollKey{}).(func() error); hasPoll && ctx.Err() == nil {
		return poll()
	}
	return ctx.Err()
}
