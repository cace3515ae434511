package catalogclient_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

// voterDelay is the time that an honest mock takes to answer. A liar answers at once.
const voterDelay = 10 * time.Millisecond

// startMockVoters returns a client of voters that call answer, one at a time. The first liarCount voters that are asked are the liars.
func startMockVoters[Request, Value any](t *testing.T, endpoint transport.Endpoint[Request, catalog.Reply[Value]], liarCount int,
	answer func(request *Request, isLiar bool) (*Value, error),
) *catalogclient.Client {
	config := identitytest.NewConfig(5)
	identities, network := identitytest.NewCluster(t, config), transporttest.NewNetwork(t)
	var mutex sync.Mutex
	var liars []topology.ServerID
	for _, voter := range config.InitialVoters {
		server := network.StartServer(transport.ServerOptions{Credentials: identities.NewServerCredentials(voter)})
		endpoint.Handle(server, func(_ context.Context, _ *identity.Peer, request *Request) (*catalog.Reply[Value], error) {
			mutex.Lock()
			if len(liars) < liarCount && !slices.Contains(liars, voter) {
				liars = append(liars, voter)
			}
			isLiar := slices.Contains(liars, voter)
			value, err := answer(request, isLiar)
			mutex.Unlock()
			if !isLiar {
				time.Sleep(voterDelay)
			}
			return &catalog.Reply[Value]{Value: value}, err
		})
	}
	credentials := identities.NewAdministratorCredentials()
	return catalogclient.NewClient(network.NewClient(transport.ClientOptions{Credentials: credentials}), credentials)
}

func TestOneVoterCannotForgeAStatement(t *testing.T) {
	live := catalog.Statement{ID: segment.ID{1}, State: catalog.ShareLive}
	dead := catalog.Statement{ID: segment.ID{2}, State: catalog.ShareDead}
	moved := catalog.Statement{ID: segment.ID{3}, State: catalog.ShareMovedAway, Placement: 7}
	expected := []catalog.Statement{live, dead, moved}
	for name, lie := range map[string][]catalog.Statement{
		"state":     {{ID: live.ID, State: catalog.ShareDead}, dead, moved},
		"ID":        {live, {ID: live.ID, State: catalog.ShareDead}, moved},
		"placement": {live, dead, {ID: moved.ID, State: catalog.ShareMovedAway, Placement: 8}},
		"length":    {live},
		"refusal":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunBubble(t, func(t *testing.T) {
				client := startMockVoters(t, catalog.ClassifyEndpoint, 1, func(_ *catalog.ClassifyRequest, isLiar bool) (*[]catalog.Statement, error) {
					switch {
					case !isLiar:
						return &expected, nil
					case lie == nil:
						return nil, errcode.ErrPermission
					}
					return &lie, nil
				})
				statements, err := client.ClassifyShares(t.Context(), 0, []catalog.ShareReference{{ID: live.ID}, {ID: dead.ID}, {ID: moved.ID}})
				require.NoError(t, err)
				require.Equal(t, expected, statements)
			})
		})
	}
}

func TestClassifySharesRejectsAStatementOnAnotherSegment(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		client := startMockVoters(t, catalog.ClassifyEndpoint, 0, func(*catalog.ClassifyRequest, bool) (*[]catalog.Statement, error) {
			return &[]catalog.Statement{{ID: segment.ID{2}, State: catalog.ShareDead}}, nil
		})
		statements, err := client.ClassifyShares(t.Context(), 0, []catalog.ShareReference{{ID: segment.ID{1}}})
		require.ErrorIs(t, err, errcode.ErrCorrupt)
		require.Empty(t, statements)
	})
}

func TestListPlacementSegmentsRejectsAPageOfAnotherRange(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		client := startMockVoters(t, catalog.IndexEndpoint, 0, func(*catalog.IndexRequest, bool) (*catalog.IndexPage, error) {
			return &catalog.IndexPage{Entries: []catalog.IndexEntry{{Sequence: 3}, {Sequence: 8}}}, nil
		})
		_, err := client.ListPlacementSegments(t.Context(), 1, 2, 0)
		require.NoError(t, err)
		_, err = client.ListPlacementSegments(t.Context(), 1, 3, 0)
		require.ErrorIs(t, err, errcode.ErrCorrupt)
	})
}

func TestLookupByIDRejectsAnotherVersionFromTwoVoters(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		newVersion := func(nonce byte) *catalog.Version {
			version := new(catalog.Version)
			version.Head.Descriptor.Nonce[0] = nonce
			version.ID = catalog.GetTag(version.Head.Descriptor.ComputeID())
			return version
		}
		expected, other, relabelled := newVersion(1), newVersion(2), newVersion(2)
		relabelled.ID = expected.ID
		for _, lie := range []*catalog.Version{other, relabelled} {
			client := startMockVoters(t, catalog.LookupEndpoint, 2, func(_ *catalog.LookupRequest, isLiar bool) (*catalog.Version, error) {
				if isLiar {
					return lie, nil
				}
				return expected, nil
			})
			version, err := client.LookupVersion(t.Context(), catalog.LookupRequest{Bucket: "genomes", Key: "key", Version: &expected.ID})
			require.NoError(t, err)
			require.Equal(t, expected, version)
		}
	})
}

// makePage returns the page of the sorted keys that request selects.
func makePage(keys []string, request *catalog.ListRequest) *catalog.ListResponse {
	page := new(catalog.ListResponse)
	for _, key := range keys {
		switch {
		case key <= request.StartAfter:
			continue
		case len(page.Objects)+len(page.CommonPrefixes) == request.Limit:
			page.IsTruncated = true
			return page
		case strings.HasSuffix(key, "/"):
			page.CommonPrefixes = append(page.CommonPrefixes, key)
		default:
			page.Objects = append(page.Objects, catalog.ListedObject{Key: key})
		}
		page.NextStartAfter = key
	}
	page.NextStartAfter = ""
	return page
}

func TestConfirmedQueryTakesOneRoundTrip(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		var requestCount atomic.Int64
		client := startMockVoters(t, catalog.ListEndpoint, 0, func(request *catalog.ListRequest, _ bool) (*catalog.ListResponse, error) {
			requestCount.Add(1)
			return makePage([]string{"a", "b"}, request), nil
		})
		startTime := time.Now()
		page, err := client.List(t.Context(), catalog.ListRequest{Limit: 5})
		require.NoError(t, err)
		require.Len(t, page.Objects, 2)
		require.Less(t, time.Since(startTime), 2*voterDelay)
		require.EqualValues(t, 2, requestCount.Load())
	})
}

// Keys with odd numbers are created and deleted between any two answers. The liar omits, adds and changes keys, and moves the end of the page.
func TestListingUnderWritesAndOneLiarHasExactlyTheStableKeys(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		formatKey := func(number int) string { return fmt.Sprintf("%03d", number) + []string{"/", "", "", "", ""}[number%5] }
		var expected []string
		for number := 0; number < 100; number += 2 {
			expected = append(expected, formatKey(number))
		}
		keys := slices.Clone(expected)
		toggleKey := func(keys []string, key string) []string {
			index, exists := slices.BinarySearch(keys, key)
			if exists {
				return slices.Delete(slices.Clone(keys), index, index+1)
			}
			return slices.Insert(slices.Clone(keys), index, key)
		}
		client := startMockVoters(t, catalog.ListEndpoint, 1, func(request *catalog.ListRequest, isLiar bool) (*catalog.ListResponse, error) {
			if keys = toggleKey(keys, formatKey(2*random.IntN(50)+1)); !isLiar {
				return makePage(keys, request), nil
			}
			forged := toggleKey(toggleKey(keys, expected[random.IntN(len(expected))]), fmt.Sprintf("%03d-forged", random.IntN(100)))
			page := makePage(forged, &catalog.ListRequest{StartAfter: request.StartAfter, Limit: random.IntN(2 * request.Limit)})
			if page.IsTruncated = random.IntN(2) == 0; len(page.Objects) > 0 && random.IntN(2) == 0 {
				page.Objects[random.IntN(len(page.Objects))].Size, page.NextStartAfter = 1, "999"
			}
			return page, nil
		})
		for range 100 {
			var listed []string
			for request := (catalog.ListRequest{Limit: 1 + random.IntN(80)}); ; {
				page, err := client.List(t.Context(), request)
				require.NoError(t, err)
				if page.IsTruncated {
					require.Equal(t, request.Limit, len(page.Objects)+len(page.CommonPrefixes), "a page that ends early")
				}
				names := slices.Clone(page.CommonPrefixes)
				for _, object := range page.Objects {
					require.Zero(t, object.Size)
					names = append(names, object.Key)
				}
				require.LessOrEqual(t, len(names), request.Limit)
				if listed = append(listed, slices.Sorted(slices.Values(names))...); !page.IsTruncated {
					break
				}
				request.StartAfter = page.NextStartAfter
			}
			require.Equal(t, expected, slices.DeleteFunc(listed, func(key string) bool { return key[2]%2 == 1 && !strings.HasSuffix(key, "forged") }))
		}
	})
}

// One file is renamed between any two of the first answers. A majority of those agrees on the absence of each of its names.
func TestListingHasOneNameOfARenamedFile(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		var answerCount, renameCount int
		client := startMockVoters(t, catalog.ListEndpoint, 0, func(request *catalog.ListRequest, _ bool) (*catalog.ListResponse, error) {
			answerCount++
			return makePage([]string{"a", fmt.Sprint("file.", min(answerCount, renameCount)), "z"}, request), nil
		})
		for renameCount = 1; renameCount < 8; renameCount++ {
			answerCount = 0
			page, err := client.List(t.Context(), catalog.ListRequest{Limit: 10})
			require.NoError(t, err)
			require.False(t, page.IsTruncated)
			require.Len(t, page.Objects, 3, "%d renames", renameCount)
			time.Sleep(time.Second) // The surplus answers arrive.
		}
	})
}
