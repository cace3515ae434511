package main

import (
	"context"
	"flag"
	"time"

	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/wait"
)

// watchStartDuration is the time over which the watches start.
const watchStartDuration = 20 * time.Second

var (
	watchCount  = flag.Int("watches", 0, "watches that the clients hold meanwhile, on a prefix without changes")
	watchBucket = flag.String("watch-bucket", devcluster.Bucket, "bucket of the watches; every commit of the load wakes those of the default")
)

// startWatches returns once all watches run.
func startWatches(ctx context.Context, labs []*session.Session) error {
	if *watchCount == 0 {
		return nil
	}
	request := changelog.Request{Bucket: *watchBucket, Prefix: "idle/"}
	page, err := labs[0].Catalog.ListChanges(ctx, request)
	if err != nil {
		return err
	}
	request.After = &page.Next
	for index := range *watchCount {
		time.AfterFunc(watchStartDuration*time.Duration(index)/time.Duration(*watchCount), func() { runWatch(ctx, labs[index%len(labs)], request) })
	}
	return wait.Sleep(ctx, watchStartDuration)
}

// runWatch makes the requests of coset.Client.AwaitChanges in a loop.
func runWatch(ctx context.Context, lab *session.Session, request changelog.Request) {
	for ctx.Err() == nil {
		page := lab.Catalog.AwaitChanges(ctx, request)
		if page == nil {
			page, _ = lab.Catalog.ListChanges(ctx, request) // After a failure, the watch keeps its cursor.
		}
		if page != nil {
			request.After = &page.Next
		}
	}
}
