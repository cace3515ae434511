// Package clustertest runs production servers and clients in virtual time, under testing/synctest, on the in-memory
// network of package memnet and the in-memory disks of package memdisk. time.Sleep(15*time.Minute) passes a production
// grace period, and computation takes no virtual time.
//
// A target names hosts as in coset dev: g03s07 (a server), g03 (a group), z1 (a zone) or all.
package clustertest

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tinmoor/coset/internal/clustertest/bubble"
)

// stallTimeout is the real time for which a bubble may stay at one virtual second before it is checked for a mutex wait.
const stallTimeout = 20 * time.Second

// dumpMutex keeps stack dumps stallTimeout apart. A dump stops every bubble of the process for seconds, so one dump
// for each stalled bubble would keep all of them stalled.
var dumpMutex sync.Mutex

// Run calls test in a new synctest bubble, with a cluster that accepts writes to Bucket.
func Run(t *testing.T, options Options, test func(t *testing.T, cluster *Cluster)) {
	t.Helper()
	RunBubble(t, func(t *testing.T) { test(t, Start(t, options)) })
}

// RunBubble is synctest.Test with two differences. It permits goroutines that are still blocked at the end, because a
// killed server leaves some. And it panics with the cause if a wait for a mutex stops virtual time.
func RunBubble(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	var virtualSeconds atomic.Int64
	done := make(chan struct{})
	defer close(done)
	go watchVirtualTime(&virtualSeconds, done)
	defer func() {
		if value := recover(); value != nil && !strings.Contains(fmt.Sprint(value), "main bubble goroutine has exited") {
			panic(value)
		}
	}()
	bubble.Test(t, func(t *testing.T) {
		go func() {
			for t.Context().Err() == nil {
				virtualSeconds.Add(1)
				time.Sleep(time.Second)
			}
		}()
		test(t)
	})
}

// watchVirtualTime runs outside the bubble until done is closed. virtualSeconds stays 0 if a child process runs the bubble.
func watchVirtualTime(virtualSeconds *atomic.Int64, done <-chan struct{}) {
	var previousWaiters map[string]string
	for previousSeconds := int64(-1); ; {
		select {
		case <-done:
			return
		case <-time.After(stallTimeout):
		}
		var waiters map[string]string
		if seconds := virtualSeconds.Load(); seconds > 0 && seconds == previousSeconds {
			if !dumpMutex.TryLock() {
				continue
			}
			waiters = listMutexWaiters()
			time.AfterFunc(stallTimeout, dumpMutex.Unlock)
		} else {
			previousSeconds = seconds
		}
		for id, stack := range waiters {
			if previousWaiters[id] == stack {
				panic("virtual time has stopped, because the holder of a mutex waits for time, the network or a disk. The waiter:\n" + stack)
			}
		}
		previousWaiters = waiters
	}
}

// listMutexWaiters returns the stacks of the goroutines that wait for a mutex, by goroutine ID. It returns none
// while a goroutine of a bubble can run.
func listMutexWaiters() map[string]string {
	dump := make([]byte, 256<<20)
	waiters := map[string]string{}
	for goroutine := range strings.SplitSeq(string(dump[:runtime.Stack(dump, true)]), "\n\n") {
		header, stack, _ := strings.Cut(goroutine, "\n")
		id, state, _ := strings.Cut(header, " [")
		switch {
		case !strings.Contains(state, "synctest bubble"):
		case strings.HasPrefix(state, "run"):
			return nil
		case strings.Contains(state, "Mutex."):
			waiters[id] = stack
		}
	}
	return waiters
}
