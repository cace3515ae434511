// Package instrument runs inside a coset binary of package modelbuild. It passes the process's system calls on its data
// directory to a harddisk.Disk, and delays its connections to other zones.
//
// It is compiled into earlier releases too, so it imports no package of the product.
package instrument

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/rpc"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/test/benchmark/harddisk"
)

// The paths of a process's Settings and of its control socket are that of its configuration file with these suffixes.
const settingsSuffix, socketSuffix = ".model", ".socket"

// Settings select the models of one process.
type Settings struct {
	// DataDirectory is absolute. It is empty for a process without a disk.
	DataDirectory string
	Disk          harddisk.Parameters
	// RoundTrip is added to the connections that the process opens to RemoteAddresses.
	RoundTrip       time.Duration
	RemoteAddresses []string
}

// Counters are the totals of one process.
type Counters struct {
	Disk harddisk.Counters
	// RemoteBytes counts both directions of the connections to Settings.RemoteAddresses.
	RemoteBytes int64
}

// The state of this process. StartModels sets the first two before main runs.
var (
	settings    Settings
	disk        *harddisk.Disk
	remoteBytes atomic.Int64
	// roundTripNanoseconds is Settings.RoundTrip, which SetSpeed changes.
	roundTripNanoseconds atomic.Int64
)

// WriteSettings sets the models of the processes that will be started with the argument --config configPath.
func WriteSettings(configPath string, settings Settings) error {
	content, err := json.Marshal(settings)
	return errors.Join(err, os.WriteFile(configPath+settingsSuffix, content, 0o644))
}

// StartModels applies the Settings of a process with those arguments, if it has any. A build of package modelbuild calls it.
func StartModels(arguments []string) error {
	position := slices.Index(arguments, "--config") + 1
	if position == 0 || position == len(arguments) {
		return nil
	}
	content, err := os.ReadFile(arguments[position] + settingsSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, json.Unmarshal(content, &settings))
	if roundTripNanoseconds.Store(int64(settings.RoundTrip)); err != nil || settings.DataDirectory == "" {
		return err
	}
	disk = harddisk.NewDisk(settings.Disk)
	socketPath := arguments[position] + socketSuffix
	_ = os.Remove(socketPath) // Only a killed process leaves one.
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return err
	}
	go rpc.Accept(listener)
	return rpc.Register(Control{})
}

// Control is the service on a server's control socket.
type Control struct{}

// GetCounters serves FetchCounters.
func (Control) GetCounters(_ struct{}, counters *Counters) error {
	*counters = Counters{disk.GetCounters(), remoteBytes.Load()}
	return nil
}

// DropCache serves the function DropCache.
func (Control) DropCache(struct{}, *struct{}) error {
	disk.Sync()
	disk.DropCache()
	return nil
}

// SetSpeed serves the function SetSpeed.
func (Control) SetSpeed(changed Settings, _ *struct{}) error {
	disk.SetParameters(changed.Disk)
	roundTripNanoseconds.Store(int64(changed.RoundTrip))
	return nil
}

// SetSpeed applies the Disk and the RoundTrip of changed to the server that runs with configPath.
func SetSpeed(configPath string, changed Settings) error {
	return callServer(configPath, "Control.SetSpeed", changed, new(struct{}))
}

// FetchCounters returns the totals of the server that runs with configPath.
func FetchCounters(configPath string) (counters Counters, err error) {
	err = callServer(configPath, "Control.GetCounters", struct{}{}, &counters)
	return counters, err
}

// DropCache makes the server that runs with configPath write its dirty pages, and then empties its cache.
func DropCache(configPath string) error {
	return callServer(configPath, "Control.DropCache", struct{}{}, new(struct{}))
}

func callServer(configPath, method string, request, response any) error {
	client, err := rpc.Dial("unix", configPath+socketSuffix)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.Call(method, request, response)
}

// Dial calls dial. For an address in another zone it adds the round trip, to the TCP handshake too.
func Dial(ctx context.Context, address string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	if !slices.Contains(settings.RemoteAddresses, address) {
		return dial(ctx, address)
	}
	time.Sleep(time.Duration(roundTripNanoseconds.Load()))
	socket, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return delayConnection(socket, func() time.Duration { return time.Duration(roundTripNanoseconds.Load() / 2) }), nil
}
