//go:build linux

package main

import (
	"cmp"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/test/benchmark/s3client"
)

const (
	mixClientCount = 16
	// mixFileCount sizes lie between 50 MB and 2 GB, in geometric steps.
	mixFileCount = 7
	// Of mixTransferCount transfers, one in mixWriteInterval is a write: 13%.
	mixTransferCount, mixWriteInterval = 46, 8
)

// measureGatewayMix lets 16 clients read and write whole files, each with the AWS CLI's parts of 8 MiB, 10 at a time.
func measureGatewayMix(ctx context.Context, e *environment) error {
	_, contenders, err := e.startGatewayAndMinIO(ctx)
	if err != nil {
		return err
	}
	files := make([]*fileSet, mixFileCount)
	for index := range files {
		files[index] = e.newFileSet(1, int64(mediumSize*math.Pow(2*gigabyte/mediumSize, float64(index)/(mixFileCount-1))))
	}
	for _, system := range contenders {
		store := system.stores[0].(*s3client.Store)
		store.PartSize, store.PartCount = 8<<20, 10
		for _, file := range files {
			if err := file.write(ctx, system.stores); err != nil {
				return err
			}
		}
	}
	for turn := range e.repeatCount * len(contenders) {
		if err := e.measureMix(ctx, contenders[turn%len(contenders)], files); err != nil {
			return err
		}
	}
	return nil
}

func (e *environment) measureMix(ctx context.Context, system contender, files []*fileSet) error {
	type transfer struct {
		size int64
		run  func(context.Context, []bench.Store) error
	}
	var transfers []transfer
	var totalSize int64
	for index := range mixTransferCount {
		file := files[index%len(files)]
		added := transfer{file.size, file.read}
		if index%mixWriteInterval == 3 {
			added.run = e.newFileSet(1, file.size).write
		}
		transfers, totalSize = append(transfers, added), totalSize+file.size
	}
	// The largest files start first, so that all clients end at about the same time.
	slices.SortStableFunc(transfers, func(a, b transfer) int { return cmp.Compare(b.size, a.size) })
	return e.recordTransfer("50 MB to 2 GB in parts of 8 MiB, 13% writes, 16 clients", system, totalSize, func() error {
		var group errgroup.Group
		group.SetLimit(mixClientCount)
		for _, transfer := range transfers {
			group.Go(func() error { return transfer.run(ctx, system.stores) })
		}
		return group.Wait()
	})
}
