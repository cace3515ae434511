package search

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

const bucket = clustertest.Bucket

func findKeys(t testing.TB, client *coset.Client, query Query) (keys []string) {
	t.Helper()
	query.Bucket, query.Warn = bucket, func(err error) { t.Error(err) }
	matches, err := Find(t.Context(), client, query)
	require.NoError(t, err)
	for _, match := range matches {
		keys = append(keys, match.Key)
	}
	return keys
}

func putObject(t *testing.T, client *coset.Client, key string, options coset.PutOptions) {
	_, err := client.Put(t.Context(), bucket, key, strings.NewReader(""), options)
	require.NoError(t, err)
}

func moveObject(t *testing.T, client *coset.Client, from, to string) {
	source, err := client.OpenObject(t.Context(), bucket, from)
	require.NoError(t, err)
	defer source.Close()
	_, err = client.Copy(t.Context(), source, bucket, to, coset.CopyOptions{Move: true})
	require.NoError(t, err)
}

// waitForFetchedBytes returns FetchedBytes after a second of virtual time. A read returns before its spare shares are counted.
func waitForFetchedBytes(client *coset.Client) int64 {
	time.Sleep(time.Second)
	return client.GetStatistics().FetchedBytes
}

func TestRepeatedSearchesMatchAModel(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{})
		writer, client := clienttest.Open(t, cluster, coset.Options{}), clienttest.OpenOnLab(t, lab, coset.Options{})
		type values struct{ tag, metadata string }
		random, model, directory := rand.New(rand.NewPCG(1, 2)), map[string]values{}, t.TempDir()
		drawText := func(prefix string, count int) string { return fmt.Sprint(prefix, random.IntN(count)) }
		for step := range 60 {
			key, other, drawn := drawText("patient-", 6), drawText("patient-", 6), values{drawText("secret-", 2), drawText("secret-", 2)}
			present, exists := model[key]
			switch operation := random.IntN(5); {
			case !exists || operation == 0:
				putObject(t, writer, key, coset.PutOptions{Tags: coset.Tags{"consent": drawn.tag}, Metadata: coset.Metadata{"x-amz-meta-sample": drawn.metadata}})
				model[key] = drawn
			case operation == 1:
				require.NoError(t, writer.Delete(t.Context(), bucket, key))
				delete(model, key)
			case operation == 2 && other != key:
				moveObject(t, writer, key, other)
				model[other] = present
				delete(model, key)
			default:
				_, err := writer.PutTags(t.Context(), bucket, key, coset.VersionID{}, coset.Tags{"consent": drawn.tag})
				require.NoError(t, err)
				model[key] = values{drawn.tag, present.metadata}
			}
			query, expected := Query{IndexDirectory: directory}, maps.Clone(model)
			switch random.IntN(3) {
			case 0:
				query.Tags = []Term{ParseTerm("consent=secret-0")}
				maps.DeleteFunc(expected, func(_ string, v values) bool { return v.tag != "secret-0" })
			case 1:
				query.Tags, query.Metadata = []Term{ParseTerm("consent")}, []Term{ParseTerm("Sample=secret-1")}
				maps.DeleteFunc(expected, func(_ string, v values) bool { return v.metadata != "secret-1" })
			default:
				continue
			}
			require.Equal(t, slices.Sorted(maps.Keys(expected)), findKeys(t, client, query), "step %d", step)
		}

		query := Query{IndexDirectory: directory, Metadata: []Term{ParseTerm("sample")}}
		keys, fetchedBytes := findKeys(t, client, query), waitForFetchedBytes(client)
		require.Len(t, keys, len(model))
		require.Equal(t, keys, findKeys(t, client, query))
		require.Equal(t, fetchedBytes, waitForFetchedBytes(client), "share bytes after a repeated search")
		// A new client has the index file, but no cached version that could hide a read.
		newClient := clienttest.OpenOnLab(t, lab, coset.Options{})
		require.Equal(t, keys, findKeys(t, newClient, query))
		require.Zero(t, waitForFetchedBytes(newClient), "share bytes of a new client")
		require.Empty(t, findKeys(t, client, Query{IndexDirectory: directory, Tags: query.Metadata}))

		paths, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		contents, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.NotRegexp(t, "patient|secret|consent|sample|"+bucket, paths[0][len(directory):]+string(contents))
		require.NoError(t, os.WriteFile(paths[0], contents[:len(contents)/2], 0o600))
		require.Equal(t, keys, findKeys(t, client, query))
	})
}

func TestSearchFindsAFileThatIsRenamedMeanwhile(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		writer, query := clienttest.Open(t, cluster, coset.Options{}), Query{Tags: []Term{ParseTerm("patient=17")}}
		putObject(t, writer, "0", coset.PutOptions{Tags: coset.Tags{"patient": "17"}})
		// This client's requests take so long that a whole rename fits between any two.
		client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{Delay: 20 * time.Millisecond}}), coset.Options{})
		findKeys(t, client, query)
		for index := range 12 {
			result := make(chan []string)
			go func() { result <- findKeys(t, client, query) }()
			time.Sleep(time.Duration(index) * 20 * time.Millisecond)
			moveObject(t, writer, fmt.Sprint(index), fmt.Sprint(index+1))
			require.Len(t, <-result, 1, "rename %d", index)
		}
	})
}

func TestSearchCoversKeptVersionsAndClustersBeforeTheirUpgrade(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{ConfigureCluster: clustertest.UsePreviousFormat}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		query := Query{IndexDirectory: t.TempDir(), Metadata: []Term{ParseTerm("patient=17")}}
		require.NoError(t, client.ConfigureBucket(t.Context(), bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		for _, key := range []string{"current", "deleted", "overwritten"} {
			putObject(t, client, key, coset.PutOptions{Metadata: coset.Metadata{"patient": "17"}})
		}
		require.Len(t, findKeys(t, client, query), 3)
		putObject(t, client, "overwritten", coset.PutOptions{})
		cluster.EndUpgrade()
		require.NoError(t, client.Delete(t.Context(), bucket, "deleted"))
		require.Equal(t, []string{"current"}, findKeys(t, client, query))
		query.IncludesKeptVersions = true
		require.Equal(t, []string{"current", "deleted", "overwritten"}, findKeys(t, client, query))
	})
}

func TestIndexHasTheTimeOfAVersionThatBecomesCurrentAgain(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		require.NoError(t, client.ConfigureBucket(t.Context(), bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		putObject(t, client, "key", coset.PutOptions{})
		query := Query{IndexDirectory: t.TempDir(), ModifiedBefore: time.Now().Add(time.Second)}
		time.Sleep(2 * time.Second)
		require.Equal(t, []string{"key"}, findKeys(t, client, query))
		newer, err := client.Put(t.Context(), bucket, "key", strings.NewReader(""), coset.PutOptions{})
		require.NoError(t, err)
		require.Empty(t, findKeys(t, client, query))
		results, err := client.DeleteObjects(t.Context(), bucket, []coset.Deletion{{Key: "key", Version: newer.Version}})
		require.NoError(t, err)
		require.NoError(t, results[0])
		require.Equal(t, []string{"key"}, findKeys(t, client, query))
	})
}

func TestSearchOmitsWithdrawnVersions(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		administrator := clienttest.Open(t, cluster, coset.Options{})
		reader := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Name: "reader", Grants: bucket + ":read"}), coset.Options{})
		require.NoError(t, administrator.ConfigureBucket(t.Context(), bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		for _, key := range []string{"readable", "withdrawn"} {
			putObject(t, administrator, key, coset.PutOptions{Tags: coset.Tags{"consent": "yes"}})
		}
		_, err := administrator.SetLock(t.Context(), bucket, "withdrawn", coset.LockChange{HasLegalHold: new(true)})
		require.NoError(t, err)
		directory, terms := t.TempDir(), []Term{ParseTerm("consent")}
		require.Len(t, findKeys(t, reader, Query{IndexDirectory: directory}), 2)
		_, err = administrator.Purge(t.Context(), bucket, "withdrawn", coset.PurgeOptions{})
		require.ErrorIs(t, err, coset.ErrLocked)
		for _, client := range []*coset.Client{reader, administrator} {
			for _, query := range []Query{{Tags: terms}, {Tags: terms, IndexDirectory: directory}, {Tags: terms, IncludesKeptVersions: true}} {
				require.Equal(t, []string{"readable"}, findKeys(t, client, query))
			}
			// The purge may also come between the listing and the read.
			_, err = (&search{Query: Query{Bucket: bucket}, client: client}).readEntry(t.Context(), &entry{Match: Match{Key: "withdrawn"}})
			require.ErrorIs(t, err, coset.ErrNotFound)
		}
	})
}

// BenchmarkRepeatedFind searches an index of 100,000 objects, each with 3 tags and 6 entries of metadata, and stores it again after one
// change. Only that object is in the cluster, because a repeated search reads no other.
func BenchmarkRepeatedFind(b *testing.B) {
	client := clienttest.Open(b, clustertest.Start(b, clustertest.Options{}), coset.Options{})
	query := Query{Bucket: bucket, IndexDirectory: b.TempDir(), Tags: []Term{ParseTerm("patient=17")}}
	file, err := newIndexFile(client, &query)
	require.NoError(b, err)
	page, err := client.ListChanges(b.Context(), bucket, "", "")
	require.NoError(b, err)
	stored := storedIndex{Cursor: page.Next}
	for index := range 100_000 {
		text, version := fmt.Sprint(index), coset.VersionID(clienttest.GenerateData(fmt.Sprint(index), 16))
		stored.Entries = append(stored.Entries, &entry{
			Match:    Match{fmt.Sprintf("cohorts/2027/run-%04d/sample-%06d.cram", index/96, index), version, coset.TagsID(version), 1 << 30, time.Now()},
			Tags:     file.tags.hashEntries(map[string]string{"patient": text, "consent": "GRU", "run": text}),
			Metadata: file.metadata.hashEntries(map[string]string{"a": text, "b": text, "c": text, "d": text, "e": text, "f": text}),
		})
	}
	require.NoError(b, file.save(stored))
	for b.Loop() {
		clienttest.PutData(b, client, "changed", nil)
		require.Len(b, findKeys(b, client, query), 1)
	}
}
