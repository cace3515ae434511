package memnet

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// connectHosts returns both ends of a new connection, which are closed when the test ends.
func connectHosts(t *testing.T, client, server *Host) (clientEnd, serverEnd net.Conn) {
	listener, err := server.NewEndpoint().Listen(1)
	require.NoError(t, err)
	defer listener.Close()
	clientEnd, err = client.NewEndpoint().Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	serverEnd, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = clientEnd.Close(), serverEnd.Close() })
	return clientEnd, serverEnd
}

// measureDelay returns the time that one byte takes.
func measureDelay(t *testing.T, sender, receiver net.Conn) time.Duration {
	startTime := time.Now()
	_, err := sender.Write([]byte{1})
	require.NoError(t, err)
	_, err = receiver.Read(make([]byte, 1))
	require.NoError(t, err)
	return time.Since(startTime)
}

func requireSilence(t *testing.T, receiver net.Conn) {
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Hour)))
	_, err := receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, receiver.SetReadDeadline(time.Time{}))
}

func TestJitterFollowsSeedAndKeepsOrder(t *testing.T) {
	measure := func(seed uint64) (delay time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			network := New(Options{Seed: seed, ZoneDelay: 10 * time.Millisecond, Jitter: time.Second})
			client, server := connectHosts(t, network.AddHost("a", 0), network.AddHost("b", 1))
			delay = measureDelay(t, client, server)
			for _, word := range []string{"one ", "two ", "three"} {
				_, err := io.WriteString(client, word)
				require.NoError(t, err)
			}
			require.NoError(t, client.Close())
			text, err := io.ReadAll(server)
			require.NoError(t, err)
			require.Equal(t, "one two three", string(text))
		})
		return delay
	}
	require.Equal(t, measure(1), measure(1))
	require.NotEqual(t, measure(1), measure(2))
	require.GreaterOrEqual(t, measure(1), 10*time.Millisecond)
}

func TestBulkSendersShareLinkAndFillItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := New(Options{})
		network.SetZoneLink(0, 1, Link{BitsPerSecond: 80e6, QueueDelay: 50 * time.Millisecond})
		receiver := network.AddHost("receiver", 1)
		probeSender, probeReceiver := connectHosts(t, network.AddHost("probe", 0), receiver)
		var transfers sync.WaitGroup
		for _, name := range []string{"a", "b"} {
			client, server := connectHosts(t, network.AddHost(name, 0), receiver)
			startTime := time.Now()
			transfers.Go(func() {
				_, err := client.Write(make([]byte, 10e6))
				assert.NoError(t, err)
				assert.InDelta(t, 1.9, time.Since(startTime).Seconds(), 0.1, "the write must block until its end is in the send buffer")
			})
			transfers.Go(func() {
				_, err := io.ReadFull(server, make([]byte, 10e6))
				assert.NoError(t, err)
				assert.InDelta(t, 2, time.Since(startTime).Seconds(), 0.1)
			})
		}
		time.Sleep(time.Second)
		assert.InDelta(t, 0.052, measureDelay(t, probeSender, probeReceiver).Seconds(), 0.003)
		assert.Less(t, measureDelay(t, probeReceiver, probeSender), time.Millisecond, "the other direction is idle")
		transfers.Wait()
		require.InDelta(t, 20e6, network.CountZoneBytes(0, 1), 1000)
	})
}

func TestWriteBlocksWhileReceiverDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := New(Options{})
		client, server := connectHosts(t, network.AddHost("a", 0), network.AddHost("b", 0))
		require.NoError(t, client.SetWriteDeadline(time.Now().Add(time.Minute)))
		size, err := client.Write(make([]byte, 2*windowSize))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, windowSize+sendBufferSize, size)
		_, err = io.ReadFull(server, make([]byte, size))
		require.NoError(t, err)
	})
}

func TestOneWayPartitionDelaysBytesUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := New(Options{})
		a, b := network.AddHost("a", 0), network.AddHost("b", 0)
		client, server := connectHosts(t, a, b)
		network.SetPartition(func(sender, _ *Host) bool { return sender == a })
		_, err := client.Write([]byte{7})
		require.NoError(t, err)
		requireSilence(t, server)
		require.Equal(t, DefaultLocalDelay, measureDelay(t, server, client))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = b.NewEndpoint().Dial(ctx, "a:1")
		require.ErrorIs(t, err, context.DeadlineExceeded)

		network.SetPartition(nil)
		received := make([]byte, 1)
		_, err = server.Read(received)
		require.NoError(t, err)
		require.Equal(t, []byte{7}, received)
	})
}

func TestDroppedConnectionIsSilentAndNewOneWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := New(Options{})
		a, b := network.AddHost("a", 0), network.AddHost("b", 0)
		client, server := connectHosts(t, a, b)
		a.DropConnections()
		require.NoError(t, server.Close())
		requireSilence(t, client)
		client, server = connectHosts(t, a, b)
		require.Equal(t, DefaultLocalDelay, measureDelay(t, client, server))
	})
}

func TestPeersLearnOfExitOnlyWhileHostHasPower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := New(Options{})
		a, b := network.AddHost("a", 0), network.AddHost("b", 0)
		client, server := connectHosts(t, a, b)
		process := server.(*conn).endpoint
		b.SetPoweredOff(true)
		process.Close()
		requireSilence(t, client)

		b.SetPoweredOff(false)
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		_, err = client.Write([]byte{1})
		require.ErrorIs(t, err, syscall.EPIPE)
		_, err = a.NewEndpoint().Dial(t.Context(), "b:1")
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		_, err = process.Dial(t.Context(), "a:1")
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
