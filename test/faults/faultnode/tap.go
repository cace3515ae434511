//go:build unix

package main

import (
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/test/faults/hook"
)

// tapMessage runs before a message is queued or handled, so it can hold the message back or change it in place.
func (n *node) tapMessage(event transport.TapEvent) {
	settings := n.checkPower()
	if settings.CrashStep != nil && *settings.CrashStep == getStep(event) {
		if token, err := os.OpenFile(settings.TokenPath, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644); err == nil {
			fmt.Fprint(token, event.Self.Server)
			n.crash(fmt.Sprintf("at repair step %+v", *settings.CrashStep))
		}
	}
	if settings.CorruptsMessages && event.IsOutgoing && len(event.Body) > 0 {
		event.Body[rand.IntN(len(event.Body))] ^= 1 << rand.IntN(8)
	}
	if settings.CatalogLie != "" && !event.IsError && !event.Peer.IsServer() {
		falsifyCatalogMessage(event, settings.CatalogLie)
	}
	isWrite := event.Method == shareapi.Write.Method || event.Method == shareapi.Append.Method
	if running := n.server.Load(); running != nil && isWrite && !event.IsResponse && len(event.Body) > 0 {
		checkShareIndex(running, event)
	}
}

func getStep(event transport.TapEvent) hook.Step {
	step := hook.Step{Method: event.Method, IsOutgoing: event.IsOutgoing, IsResponse: event.IsResponse}
	if event.Method == repair.DeliverEndpoint.Method && !event.IsResponse {
		if delivery, err := repair.DeliverEndpoint.DecodeRequest(event.Header); err == nil {
			step.Kind = delivery.Kind
		}
	}
	return step
}

// checkShareIndex reports a client that sends this server the symbols of another share index.
func checkShareIndex(running *server.Server, event transport.TapEvent) {
	// An AppendRequest has the same encoding, with its mode in place of the length.
	request, err := shareapi.Write.DecodeRequest(event.Header)
	if err != nil {
		panic(err)
	}
	config := running.Credentials.GetConfig()
	shareIndex, _ := config.GetShareIndex(event.Self.Server)
	code, err := config.GetCode(request.Descriptor.Dimension)
	if err != nil || segment.VerifyBlocks(code, request.Descriptor.ComputeID(), shareIndex, request.Offset, event.Body) != nil {
		fmt.Fprintln(os.Stderr, hook.WrongIndexMessage)
	}
}

// forgeShares changes a symbol in the key block or the first data block of every share, and recomputes the fingerprints.
func forgeShares(running *server.Server) error {
	config := running.Credentials.GetConfig()
	shareIndex, _ := config.GetShareIndex(running.Credentials.GetSelf().Server)
	for _, id := range running.Store.ListIDs() {
		info, _ := running.Store.Stat(id)
		share := make([]byte, info.Length)
		if info.Length == 0 || running.Store.ReadAt(id, share, 0) != nil {
			continue // The share has been deleted since.
		}
		code, err := config.GetCode(info.Descriptor.Dimension)
		if err != nil {
			return err
		}
		share[rand.IntN(2)*segment.KeyBlockSize] ^= byte(1 + rand.IntN(255))
		if err := segment.WriteFingerprints(code, id, shareIndex, 0, share); err != nil {
			return err
		}
		if err := running.Store.Delete(id); err != nil {
			return err
		}
		if _, err := running.Store.Write(info.Descriptor, store.FromRepair, 0, share, info.Length); err != nil {
			return err
		}
	}
	return nil
}
