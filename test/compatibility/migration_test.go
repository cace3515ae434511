package compatibility

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/migrate"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

// hashFiles returns the hash of each file below directory, by its relative path.
func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes, files := map[string][sha256.Size]byte{}, os.DirFS(directory)
	require.NoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var contents []byte
			contents, err = fs.ReadFile(files, path)
			hashes[path] = sha256.Sum256(contents)
		}
		return err
	}))
	return hashes
}

// stoppedCluster is an extracted fixture on which no server starts.
type stoppedCluster struct {
	*testing.T
	directory string
	options   migrate.ConvertOptions
}

func newStoppedCluster(t *testing.T, name string) *stoppedCluster {
	t.Parallel()
	directory := extractFixture(t, name)
	renewCertificates(t, directory)
	return &stoppedCluster{t, directory, migrate.ConvertOptions{
		AuthorityDirectory: filepath.Join(directory, "ca"), ExportDirectory: filepath.Join(directory, "exports"), OutputPath: filepath.Join(directory, "migration"),
	}}
}

// renewCertificates keeps a fixture usable after its certificates have expired.
func renewCertificates(t *testing.T, directory string) {
	issuer, err := provision.OpenIssuer(filepath.Join(directory, "ca"), provision.Options{})
	require.NoError(t, err)
	defer issuer.Close()
	for _, server := range issuer.GetConfig().ListServers() {
		record, err := issuer.FindRecord(server.String())
		require.NoError(t, err)
		require.NoError(t, issuer.RenewCertificate(record))
	}
	require.NoError(t, issuer.Commit(directory))
}

func (c *stoppedCluster) getPath(server, name string) string {
	return filepath.Join(c.directory, "servers", server, name)
}

// listServers returns the servers whose directories have the file name.
func (c *stoppedCluster) listServers(name string) (servers []string) {
	paths, err := filepath.Glob(c.getPath("*", name))
	require.NoError(c, err)
	for _, path := range paths {
		servers = append(servers, filepath.Base(strings.TrimSuffix(path, name)))
	}
	return servers
}

func (c *stoppedCluster) exportServers(servers ...string) {
	for _, server := range servers {
		require.NoError(c, migrate.Export(vfs.Default, c.getPath(server, "server.toml"), c.options.ExportDirectory))
	}
}

func (c *stoppedCluster) exportAllServers() { c.exportServers(c.listServers("server.toml")...) }

func (c *stoppedCluster) installMigration(files vfs.FS, server string) error {
	return migrate.Install(files, c.getPath(server, "server.toml"), c.options.OutputPath)
}

func (c *stoppedCluster) requireConversion() (source string) {
	server, err := migrate.Convert(c.options)
	require.NoError(c, err)
	return server.String()
}

// requireRefusedConversion also requires that the CA is unchanged.
func (c *stoppedCluster) requireRefusedConversion(message string) {
	before := hashFiles(c.T, c.options.AuthorityDirectory)
	_, err := migrate.Convert(c.options)
	require.ErrorContains(c, err, message)
	require.Equal(c, before, hashFiles(c.T, c.options.AuthorityDirectory))
	require.NoFileExists(c, c.options.OutputPath)
}

// appendEntry adds command to the log of server. With isApplied, it advances the applied index to that entry.
func (c *stoppedCluster) appendEntry(server string, command *commands.Command, isApplied bool) {
	c.appendRawEntry(server, raftpb.EntryNormal, append(binary.BigEndian.AppendUint64(nil, 1), codec.Marshal(command)...), isApplied)
}

func (c *stoppedCluster) appendRawEntry(server string, entryType raftpb.EntryType, data []byte, isApplied bool) {
	database, err := pebble.Open(c.getPath(server, "data/catalog"), storage.NewPebbleOptions(vfs.Default, slog.New(slog.DiscardHandler), func(err error) { c.Error(err) }))
	require.NoError(c, err)
	defer database.Close()
	log, err := storage.OpenLog(database)
	require.NoError(c, err)
	// The voters of a fixture have stopped within a few entries of each other.
	var entries []*raftpb.Entry
	for index := log.Last.Index + 1; index <= log.Last.Index+10; index++ {
		entries = append(entries, &raftpb.Entry{Term: new(log.Last.Term), Index: new(index)})
	}
	last := entries[len(entries)-1]
	last.Type, last.Data = entryType.Enum(), data
	require.NoError(c, log.WriteEntries([][]*raftpb.Entry{entries}, log.HardState))
	if applied := log.Applied; isApplied {
		applied.Position = storage.GetEntryPosition(last)
		require.NoError(c, storage.CommitApplied(database.NewBatch(), applied, int(last.GetIndex()-log.Applied.Position.Index)))
	}
}

var deleteCommand = &commands.Command{Request: &commands.Request{Mutation: catalog.Mutation{Delete: &catalog.DeleteRequest{Bucket: bucket}}}}

func TestMigrationRefusesAChangeThatNoVoterHasApplied(t *testing.T) {
	c := newStoppedCluster(t, "0.2.0")
	const voter = "g03s14"
	c.appendEntry(voter, &commands.Command{Tick: new(time.Second)}, false)
	c.appendEntry("g04s14", deleteCommand, false)
	before := hashFiles(t, filepath.Join(c.directory, "servers"))
	c.exportAllServers()
	c.requireRefusedConversion("server g04s14 has entry")
	require.Equal(t, before, hashFiles(t, filepath.Join(c.directory, "servers")))

	c.appendEntry(voter, deleteCommand, true)
	c.appendEntry(voter, &commands.Command{Tick: new(time.Second)}, false)
	c.exportServers(voter)
	require.Equal(t, voter, c.requireConversion())
}

// The servers issue these entries without a client, so a clean stop may leave them unapplied.
func TestMigrationDropsOneChangeOfTheVotersButNotTwo(t *testing.T) {
	c := newStoppedCluster(t, "0.2.0")
	const voter = "g04s14"
	c.appendEntry(voter, &commands.Command{Request: &commands.Request{Mutation: catalog.Mutation{ConfirmCertificate: &catalog.CertificateReference{}}}}, false)
	c.appendRawEntry(voter, raftpb.EntryConfChangeV2, nil, false)
	c.exportAllServers()
	c.requireConversion()

	require.NoError(t, os.Remove(c.options.OutputPath))
	c.appendRawEntry(voter, raftpb.EntryConfChangeV2, nil, false)
	c.exportServers(voter)
	c.requireRefusedConversion("server g04s14 has entry")
}

func TestMigrationNeedsEveryServerAndAQuorumOfVoters(t *testing.T) {
	c := newStoppedCluster(t, "0.2.0")
	c.exportAllServers()
	// The fixture has 12 voters.
	for _, voter := range []string{"g00s08", "g00s13", "g00s14", "g02s05", "g02s13", "g02s14"} {
		require.NoError(t, os.Remove(filepath.Join(c.options.ExportDirectory, voter+".export")))
	}
	c.requireRefusedConversion("lacks the exports of 6 servers")
	c.options.LostTargets = []string{"g00", "z2"}
	c.requireRefusedConversion("an acknowledged change may be missing")
	c.exportServers("g02s13")
	c.requireConversion()
	for server, isVoter := range map[string]bool{"g00s14": false, "g02s13": true} {
		require.NoError(t, c.installMigration(vfs.Default, server))
		require.NoDirExists(t, c.getPath(server, "data/catalog"))
		require.Equal(t, isVoter, slices.Contains(c.listServers("data/catalog-restore"), server))
	}
}

func TestMigrationIgnoresTheVotersOfAReplacedCatalog(t *testing.T) {
	c := newStoppedCluster(t, "0.3.0")
	for _, server := range c.listServers("data/catalog") {
		require.NoError(t, os.RemoveAll(c.getPath(server, "data/catalog")))
	}
	for _, server := range c.listServers("data/catalog-fenced") {
		require.NoError(t, os.Rename(c.getPath(server, "data/catalog-fenced"), c.getPath(server, "data/catalog")))
	}
	c.exportAllServers()
	c.requireRefusedConversion("knows a later catalog")
}

func TestServerThatHasStartedRefusesAnotherMigration(t *testing.T) {
	c := newStoppedCluster(t, format4Fixture)
	c.exportAllServers()
	c.requireConversion()
	for _, server := range []string{"g00s00", "g00s01"} {
		require.NoError(t, c.installMigration(vfs.Default, server))
	}
	require.NoError(t, migrate.RecordStart(vfs.Default, c.getPath("g00s00", "data")))
	require.NoError(t, os.Remove(c.options.OutputPath))
	c.requireConversion()
	require.ErrorContains(t, c.installMigration(vfs.Default, "g00s00"), "has already run under a later catalog")
	require.NoError(t, c.installMigration(vfs.Default, "g00s01"))
}

func TestMigrationIsRepeatedIfAVoterHasRunSinceItsExport(t *testing.T) {
	c := newStoppedCluster(t, "0.2.0")
	c.exportAllServers()
	c.requireConversion()
	require.NoError(t, c.installMigration(vfs.Default, "g00s14"))
	c.appendEntry("g03s14", deleteCommand, true)
	require.ErrorContains(t, c.installMigration(vfs.Default, "g03s14"), "has changed since its export")

	require.NoError(t, os.Remove(c.options.OutputPath))
	c.exportAllServers()
	require.Equal(t, "g03s14", c.requireConversion())
	var restoreFileHashes [][sha256.Size]byte
	for _, server := range []string{"g00s14", "g03s14"} {
		require.NoError(t, c.installMigration(vfs.Default, server))
		restoreFileHashes = append(restoreFileHashes, hashFiles(t, c.getPath(server, "data"))["catalog-restore"])
	}
	require.NotZero(t, restoreFileHashes[0])
	require.Equal(t, restoreFileHashes[0], restoreFileHashes[1])
}

func TestMigrationRefusesDamagedFiles(t *testing.T) {
	c := newStoppedCluster(t, "0.2.0")
	c.exportAllServers()
	c.requireConversion()
	intact, err := os.ReadFile(c.options.OutputPath)
	require.NoError(t, err)
	for _, offset := range []int{0, 100, len(intact) - 100} {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1
		require.NoError(t, os.WriteFile(c.options.OutputPath, damaged, 0o600))
		require.ErrorIs(t, c.installMigration(vfs.Default, "g03s14"), errcode.ErrInvalid)
		require.DirExists(t, c.getPath("g03s14", "data/catalog"))
		require.Empty(t, c.listServers("data/catalog-restore"))
	}
}

// Every write fails from the Nth on, as after a crash. A server must refuse until the repetition has given it the same files.
func TestInstallResumesAfterACrashAtEachWrite(t *testing.T) {
	for _, name := range []string{unsignedFixture, "0.2.0", "0.3.0", unendedFixture, format4Fixture, previousFixture} {
		t.Run(name, func(t *testing.T) {
			c := newStoppedCluster(t, name)
			c.exportAllServers()
			for _, server := range []string{c.requireConversion(), "g00s00"} {
				c.checkInstallCrashes(server, name != previousFixture)
			}
		})
	}
}

func (c *stoppedCluster) checkInstallCrashes(server string, isLegacy bool) {
	data, original := c.getPath(server, "data"), c.TempDir()
	require.NoError(c, os.CopyFS(original, os.DirFS(data)))
	require.NoError(c, c.installMigration(vfs.Default, server))
	expected := hashFiles(c.T, data)
	for crashIndex := 1; ; crashIndex++ {
		require.NoError(c, errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(original))))
		var writeCount atomic.Int64
		err := c.installMigration(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && writeCount.Add(1) >= int64(crashIndex) {
				return errorfs.ErrInjected
			}
			return nil
		})), server)
		if err == nil {
			require.Greater(c, crashIndex, 5)
			return
		}
		step := fmt.Sprintf("%s, write %d", server, crashIndex)
		settings, err := config.LoadServer(c.getPath(server, "server.toml"))
		require.NoError(c, err)
		credentials, err := settings.LoadCredentials()
		require.NoError(c, err)
		if migrate.CheckDataDirectory(vfs.Default, data, credentials.GetConfig()) == nil && isLegacy {
			require.Equal(c, expected, hashFiles(c.T, data), step)
		}
		require.NoError(c, c.installMigration(vfs.Default, server), step)
		require.Equal(c, expected, hashFiles(c.T, data), step)
	}
}

func TestServerNeedsNoMigrationWithoutLegacyData(t *testing.T) {
	c, legacyConfig := newStoppedCluster(t, previousFixture), new(topology.Config)
	require.NoError(t, os.RemoveAll(c.getPath("g00s00", "data/"+config.SignedConfigFileName)))
	require.NoError(t, migrate.CheckDataDirectory(vfs.Default, c.getPath("g00s00", "data"), legacyConfig), "only the stored configuration is lost")
	directory := filepath.Join(t.TempDir(), "data")
	require.NoError(t, migrate.CheckDataDirectory(vfs.Default, directory, legacyConfig))
	require.NoError(t, os.Mkdir(filepath.Join(directory, config.ShareDirectoryName), 0o700))
	require.NoError(t, migrate.CheckDataDirectory(vfs.Default, directory, legacyConfig), "the server has stopped before it fetched a configuration")
}
