package library

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// With smallMemoryLimit, a piece has 16 rows.
const smallMemoryLimit = 4 << 20

// appendLog records what the servers in slot 7 receive of extents.
type appendLog struct {
	mutex sync.Mutex
	// blocks holds the bytes at each offset of each share.
	blocks              map[blockLocation]string
	extents             map[segment.ID]bool
	syncCount           int
	hasConflictingBlock bool
}

type blockLocation struct {
	server topology.ServerID
	extent segment.ID
	offset int64
}

func (l *appendLog) recordEvent(id topology.ServerID, event transport.TapEvent) {
	var request shareapi.AppendRequest
	if event.Method != shareapi.Append.Method || event.IsResponse || id.Slot != 7 || codec.Unmarshal(event.Header, &request) != nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	location := blockLocation{id, request.Descriptor.ComputeID(), request.Offset}
	if l.extents[location.extent] = true; id.Group == 0 && request.Mode == shareapi.AppendAndSync {
		l.syncCount++
	}
	for body := event.Body; len(body) > 0; {
		size := segment.BlockSize
		if location.offset == 0 {
			size = segment.KeyBlockSize
		}
		previous, isRepeated := l.blocks[location]
		l.hasConflictingBlock = l.hasConflictingBlock || isRepeated && previous != string(body[:size])
		l.blocks[location], location.offset, body = string(body[:size]), location.offset+int64(size), body[size:]
	}
}

func (l *appendLog) getCounts() (extentCount, syncCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.extents), l.syncCount
}

// runWithAppendLog also requires that no row of an extent was encoded twice.
func runWithAppendLog(t *testing.T, groupCount int, test func(*testing.T, *clustertest.Cluster, *appendLog)) {
	t.Parallel()
	log := &appendLog{blocks: map[blockLocation]string{}, extents: map[segment.ID]bool{}}
	options := clustertest.Options{GroupCount: groupCount, ConfigureServer: func(id topology.ServerID, _ *config.Server, options *server.Options) {
		options.Tap = func(event transport.TapEvent) { log.recordEvent(id, event) }
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) { test(t, cluster, log) })
	require.False(t, log.hasConflictingBlock)
}

// testUpload is a multipart upload with the expected contents of its parts.
type testUpload struct {
	*testing.T
	coset.Upload
	parts    []coset.PartInfo
	contents [][]byte
}

func createTestUpload(t *testing.T, client *coset.Client, key string, partCount, partSize int) *testUpload {
	upload, err := client.CreateUpload(t.Context(), bucket, key, nil)
	require.NoError(t, err)
	u := &testUpload{T: t, Upload: upload, parts: make([]coset.PartInfo, partCount)}
	for index := range partCount {
		u.contents = append(u.contents, clienttest.GenerateData(fmt.Sprint(key, index), partSize))
	}
	return u
}

func (u *testUpload) putInput(ctx context.Context, client *coset.Client, index int, input io.Reader) (err error) {
	options := coset.PartOptions{SizeHint: int64(len(u.contents[index])), MD5SizeLimit: math.MaxInt64}
	part, err := client.PutPart(ctx, u.Upload, index+1, input, options)
	if err == nil {
		u.parts[index] = part
	}
	return err
}

func (u *testUpload) putPart(client *coset.Client, index int) error {
	return u.putInput(u.Context(), client, index, newStream(u.contents[index]))
}

// complete checks the MD5 and the contents, and returns the share bytes that client had fetched before that read.
func (u *testUpload) complete(client, reader *coset.Client) (fetchedBytes int64) {
	expected := slices.Concat(u.contents...)
	digest, err := client.ComputeUploadMD5(u.Context(), u.Upload, u.parts)
	require.NoError(u, err)
	require.Equal(u, md5.Sum(expected), [md5.Size]byte(digest))
	_, err = client.CompleteUpload(u.Context(), u.Upload, u.parts, coset.CompleteOptions{})
	require.NoError(u, err)
	fetchedBytes = client.GetStatistics().FetchedBytes
	requireObjectData(u, reader, u.Key, expected)
	return fetchedBytes
}

func TestConcurrentPartsShareOneExtentAndFewSyncs(t *testing.T) {
	runWithAppendLog(t, 5, func(t *testing.T, cluster *clustertest.Cluster, log *appendLog) {
		const partCount, roundTrip = 10, 100 * time.Millisecond
		lab := cluster.NewLab(clustertest.LabOptions{Grants: bucket + ":write", Link: memnet.Link{Delay: roundTrip / 2}})
		client := clienttest.OpenOnLab(t, lab, coset.Options{})
		u := createTestUpload(t, client, "key", partCount+1, 100_000)
		runConcurrently(t, partCount, func(index int) error {
			time.Sleep(time.Duration(partCount-index) * time.Millisecond)
			pause := callbackReader(func() { time.Sleep(20 * time.Millisecond) })
			return u.putInput(t.Context(), client, index, io.MultiReader(pause, newStream(u.contents[index])))
		})
		extentCount, syncCount := log.getCounts()
		require.Equal(t, []int{1, 1}, []int{extentCount, syncCount})

		startTime := time.Now()
		require.NoError(t, u.putPart(client, partCount))
		partTime := time.Since(startTime)
		require.Zero(t, u.complete(client, openClient(t, cluster, coset.Options{})))
		t.Log(partTime, time.Since(startTime)-partTime)
		extentCount, _ = log.getCounts()
		require.Equal(t, 1, extentCount)
		requireBudgetReleased(t, client)
	})
}

func TestPartsThatArriveDuringACommitShareTheNextSync(t *testing.T) {
	runWithAppendLog(t, 5, func(t *testing.T, cluster *clustertest.Cluster, log *appendLog) {
		const partCount, partInterval, roundTrip = 16, 10 * time.Millisecond, 100 * time.Millisecond
		client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{Delay: roundTrip / 2}}), coset.Options{})
		u := createTestUpload(t, client, "key", partCount, 1000)
		duration := runConcurrently(t, partCount, func(index int) error {
			time.Sleep(time.Duration(index) * partInterval)
			return u.putPart(client, index)
		})
		_, syncCount := log.getCounts()
		require.Equal(t, 2, syncCount, "one for the first part, and one for the others")
		require.Less(t, duration, 6*roundTrip, "the growth of the window, two syncs and two commits")
		require.Zero(t, u.complete(client, openClient(t, cluster, coset.Options{})))
		requireBudgetReleased(t, client)
	})
}

func TestSuccessorsOfCommittedPartsShareOneSync(t *testing.T) {
	runWithAppendLog(t, 5, func(t *testing.T, cluster *clustertest.Cluster, log *appendLog) {
		const workerCount, roundCount, workerDelay = 4, 5, 10 * time.Millisecond
		client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{Delay: 50 * time.Millisecond}}), coset.Options{})
		u := createTestUpload(t, client, "key", workerCount*roundCount, 1000)
		runConcurrently(t, workerCount, func(worker int) (err error) {
			for index := worker; index < len(u.parts) && err == nil; index += workerCount {
				time.Sleep(time.Duration(worker) * workerDelay)
				err = u.putPart(client, index)
			}
			return err
		})
		_, syncCount := log.getCounts()
		require.LessOrEqual(t, syncCount, roundCount+1, "the first part has a sync of its own")
		require.Zero(t, u.complete(client, openClient(t, cluster, coset.Options{})))
	})
}

func TestFastSyncDoesNotWaitForSuccessors(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		u := createTestUpload(t, client, "key", 5, 1000)
		runConcurrently(t, 4, func(index int) error {
			pause := callbackReader(func() { time.Sleep(20 * time.Millisecond) })
			return u.putInput(t.Context(), client, index, io.MultiReader(pause, newStream(u.contents[index])))
		})
		startTime := time.Now()
		require.NoError(t, u.putPart(client, 4))
		require.Less(t, time.Since(startTime), 25*time.Millisecond, "3 successors are missing")
	})
}

func TestRepeatedAndFailedPartsTakeNewRows(t *testing.T) {
	runWithAppendLog(t, 5, func(t *testing.T, cluster *clustertest.Cluster, log *appendLog) {
		client, errInput := openClient(t, cluster, coset.Options{MemoryLimit: smallMemoryLimit}), errors.New("input")
		for _, key := range []string{"equal", "changed"} {
			u, fetchedBytes := createTestUpload(t, client, key, 3, 20*rowSize), client.GetStatistics().FetchedBytes
			// The first piece of each failing attempt is written.
			failing := io.MultiReader(newStream(generateData(18*rowSize, 1)), iotest.ErrReader(errInput))
			require.ErrorIs(t, u.putInput(t.Context(), client, 0, failing), errInput)
			ctx, cancel := context.WithCancel(t.Context())
			cancelled := io.MultiReader(newStream(generateData(18*rowSize, 2)), callbackReader(cancel), newStream(generateData(2*rowSize, 3)))
			require.ErrorIs(t, u.putInput(ctx, client, 0, cancelled), context.Canceled)
			for index := range 3 {
				require.NoError(t, u.putPart(client, index))
			}
			if key == "changed" {
				u.contents[1] = generateData(5, 4)
			}
			require.NoError(t, u.putPart(client, 1))
			require.Equal(t, key == "changed", u.complete(client, client) > fetchedBytes, "read back")
		}
		extentCount, _ := log.getCounts()
		require.Equal(t, 2, extentCount)
		requireBudgetReleased(t, client)
	})
}

func TestUploadContinuesInAnotherExtent(t *testing.T) {
	runWithAppendLog(t, 5, func(t *testing.T, cluster *clustertest.Cluster, log *appendLog) {
		first, second := openClient(t, cluster, coset.Options{}), openClient(t, cluster, coset.Options{})
		events := []func(){
			func() {},
			func() { first, second = second, first },
			func() { time.Sleep(3 * time.Minute) },
			func() {
				cluster.CutPowerAndDropWrites("all")
				cluster.Start("all")
			},
			func() { cluster.Stop("g02") },
			func() {
				cluster.Start("g02")
				cluster.WaitUntilHealthy()
				clienttest.PutData(t, first, "other", nil)
				u := createTestUpload(t, first, "other", 1, 1)
				require.NoError(t, first.AbortUpload(t.Context(), u.Upload))
			},
			func() {},
		}
		u := createTestUpload(t, first, "key", len(events), 2*rowSize)
		for index, event := range events {
			event()
			require.NoError(t, u.putPart(first, index), "part %d", index+1)
			extentCount, _ := log.getCounts()
			require.GreaterOrEqual(t, extentCount, []int{1, 2, 3, 4, 5, 5, 6}[index])
		}
		u.complete(second, second)
		require.Equal(t, []int{54, 54, 54, 54, 40, 54}, listSourceDimensions(t, cluster, "key"))
	})
}

func listSourceDimensions(t *testing.T, cluster *clustertest.Cluster, key string) (dimensions []int) {
	version, err := cluster.Session.Catalog.Lookup(t.Context(), bucket, key)
	require.NoError(t, err)
	for _, record := range version.Sources.Records {
		dimensions = append(dimensions, record.Descriptor.Dimension)
	}
	return dimensions
}

func TestStreamLeavesFullAndReplacedPlacements(t *testing.T) {
	for name, event := range map[string]func(*testing.T, *clustertest.Cluster, topology.GroupID){
		"full": func(_ *testing.T, cluster *clustertest.Cluster, group topology.GroupID) {
			cluster.SetFreeBytes(0, group.String())
		},
		"replaced": func(t *testing.T, cluster *clustertest.Cluster, group topology.GroupID) {
			require.NoError(t, cluster.Session.Catalog.SetGroupState(t.Context(), group, topology.GroupDraining))
			time.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithAppendLog(t, 6, func(t *testing.T, cluster *clustertest.Cluster, log *appendLog) {
				lab := cluster.NewLab(clustertest.LabOptions{Grants: bucket + ":write"})
				client, data := clienttest.OpenOnLab(t, lab, coset.Options{MemoryLimit: smallMemoryLimit}), generateData(100*rowSize, 1)
				interruption := callbackReader(func() {
					time.Sleep(15 * time.Second)
					log.mutex.Lock()
					var group topology.GroupID
					for location := range log.blocks {
						if location.server.Group%5 == 0 {
							group = location.server.Group
						}
					}
					log.mutex.Unlock()
					event(t, cluster, group)
				})
				require.NoError(t, putStream(t, client, "key", io.MultiReader(newStream(data[:50*rowSize]), interruption, newStream(data[50*rowSize:]))))
				require.Equal(t, []int{54, 54}, listSourceDimensions(t, cluster, "key"))
				clienttest.RequireData(t, openClient(t, cluster, coset.Options{}), "key", data)
			})
		})
	}
}

func TestFailedStreamLeavesNoSegment(t *testing.T) {
	runWithAppendLog(t, 5, func(t *testing.T, cluster *clustertest.Cluster, log *appendLog) {
		client, errInput := openClient(t, cluster, coset.Options{MemoryLimit: smallMemoryLimit}), errors.New("input")
		var id segment.ID
		isRegistered := func() bool {
			placements, err := cluster.Session.Catalog.GetSegments(t.Context(), []segment.ID{id})
			return err != nil || placements[0] != 0
		}
		check := callbackReader(func() {
			time.Sleep(15 * time.Second)
			log.mutex.Lock()
			for id = range log.extents {
			}
			log.mutex.Unlock()
			require.True(t, isRegistered())
		})
		require.ErrorIs(t, putStream(t, client, "key", io.MultiReader(newStream(generateData(40*rowSize, 1)), check, iotest.ErrReader(errInput))), errInput)
		require.Eventually(t, func() bool { return !isRegistered() }, 5*time.Second, 100*time.Millisecond)
		requireBudgetReleased(t, client)
	})
}

func TestManyUploadsWithOneStalledPartKeepTheMemoryLimit(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		const uploadCount, partCount, partSize = 100, 3, 2 * rowSize
		client, reader := openClient(t, cluster, coset.Options{MemoryLimit: smallMemoryLimit}), openClient(t, cluster, coset.Options{})
		stalled, resume := createTestUpload(t, client, "stalled", 8, 17*rowSize), make(chan struct{})
		stalledResult := make(chan error)
		go func() {
			data := stalled.contents[0]
			input := io.MultiReader(newStream(data[:1000]), callbackReader(func() { <-resume }), newStream(data[1000:]))
			stalledResult <- stalled.putInput(t.Context(), client, 0, input)
		}()
		uploads := make([]*testUpload, uploadCount)
		runConcurrently(t, uploadCount, func(index int) error {
			uploads[index] = createTestUpload(t, client, fmt.Sprint(index), partCount, partSize)
			return nil
		})
		runConcurrently(t, uploadCount*partCount, func(index int) error {
			// The last parts arrive first.
			time.Sleep(time.Duration(partCount-index%partCount) * 10 * time.Millisecond)
			return uploads[index/partCount].putPart(client, index%partCount)
		})
		duration := runConcurrently(t, len(stalled.parts)-1, func(index int) error { return stalled.putPart(client, index+1) })
		require.Less(t, duration, 3*time.Second)
		runConcurrently(t, uploadCount, func(index int) error {
			require.Zero(t, uploads[index].complete(client, reader), "read back")
			return nil
		})
		require.LessOrEqual(t, client.GetStatistics().PeakBufferedBytes, int64(smallMemoryLimit+segment.MaxRunRows*rowSize), "the stalled chunk is extra")
		close(resume)
		require.NoError(t, <-stalledResult)
		stalled.complete(client, reader)
		requireBudgetReleased(t, client)
	})
}

// The stream's pieces hold all memory for pieces, and its producer waits for the other stream.
func TestOneProducerFeedsManyLongStreams(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		const putCount = 8
		client, data := openClient(t, cluster, coset.Options{MemoryLimit: 8 << 20}), generateData(40*rowSize, 1)
		readers, writers := make([]io.Reader, putCount), make([]*io.PipeWriter, putCount)
		for index := range putCount {
			readers[index], writers[index] = io.Pipe()
		}
		go func() {
			for chunk := range slices.Chunk(data, 100_000) {
				for _, writer := range writers {
					_, _ = writer.Write(chunk)
				}
			}
			for _, writer := range writers {
				_ = writer.Close()
			}
		}()
		runConcurrently(t, putCount, func(index int) error {
			state := md5.New()
			if _, err := client.Put(t.Context(), bucket, fmt.Sprint(index), readers[index], coset.PutOptions{Hash: state}); err != nil {
				return err
			}
			require.Equal(t, md5.Sum(data), [md5.Size]byte(state.Sum(nil)))
			return compareData(t, client, fmt.Sprint(index), data)
		})
		requireBudgetReleased(t, client)
	})
}

func TestInputLengthsAroundPiecesWithAnySizeHint(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		const pieceSize = segment.MaxRunRows * rowSize
		client := openClient(t, cluster, coset.Options{MemoryLimit: smallMemoryLimit})
		for _, size := range []int{0, pieceSize - 1, pieceSize, pieceSize + 1, 2 * pieceSize} {
			for _, sizeHint := range []int{0, size, max(0, size-1), size + 1} {
				data, state := generateData(size, byte(sizeHint)), md5.New()
				info, err := client.Put(t.Context(), bucket, "key", iotest.DataErrReader(bytes.NewReader(data)), coset.PutOptions{Hash: state, SizeHint: int64(sizeHint)})
				require.NoError(t, err)
				require.Equal(t, md5.Sum(data), [md5.Size]byte(state.Sum(nil)))
				require.Equal(t, []int64{int64(size), 0}, []int64{info.Size, int64(info.PartCount)})
				requireObjectData(t, client, "key", data)
			}
		}
		u := createTestUpload(t, client, "parts", 3, 0)
		u.contents[1] = generateData(rowSize, 1)
		for index := range u.parts {
			require.NoError(t, u.putPart(client, index))
		}
		u.complete(client, client)
		requireBudgetReleased(t, client)
	})
}

func TestUploadWithAStoredPartContinuesInAnExtent(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{})
		client := clienttest.OpenOnLab(t, lab, coset.Options{})
		u := createTestUpload(t, client, "parts", 2, rowSize)
		clienttest.PutStoredPart(t, lab.OpenSession(), u.Upload, 1, u.contents[0], nil)
		u.parts[0] = clienttest.ListParts(t, client, u.Upload)[0]
		require.NoError(t, u.putPart(client, 1))
		u.complete(client, client)
		version, err := cluster.Session.Catalog.Lookup(t.Context(), bucket, "parts")
		require.NoError(t, err)
		require.Equal(t, []bool{false, true}, []bool{version.Sources.Records[0].Descriptor.IsExtent, version.Sources.Records[1].Descriptor.IsExtent})
	})
}

// Each power loss follows an acknowledgement at once, and finds the other parts at different steps.
func TestPowerLossKeepsAcknowledgedParts(t *testing.T) {
	runWithAppendLog(t, 5, func(t *testing.T, cluster *clustertest.Cluster, _ *appendLog) {
		const partCount = 6
		client := openClient(t, cluster, coset.Options{MemoryLimit: smallMemoryLimit, Timeout: 2 * time.Minute})
		u := createTestUpload(t, client, "key", partCount, 20*rowSize)
		cluster.SetDiskFault(memdisk.Fault{Delay: 5 * time.Millisecond}, "all")
		results := make(chan error, partCount)
		for index := range partCount {
			go func() { results <- u.putPart(client, index) }()
		}
		for count := range partCount {
			require.NoError(t, <-results)
			if count%3 == 0 {
				cluster.CutPowerAndDropWrites("all")
				cluster.Start("all")
			}
		}
		require.Positive(t, client.GetStatistics().RetryCount)
		u.complete(client, client)
	})
}
