package consensus

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

// LineageFileName holds the chains of the highest lineage that the server has seen. Every server has it, once there is a chain.
const LineageFileName = "catalog-lineage"

// lineageRetryDelay is the pause after a failed write of that file.
const lineageRetryDelay = 5 * time.Second

// loadLineage treats a damaged file like an empty disk: the server learns the lineage again from the others.
// It fails if permissions or descriptors keep it from opening the file, which may hold a recovery.
func (h *Host) loadLineage() error {
	var chains []lineage.Chain
	contents, err := vfsfile.Read(h.options.FS, h.getPath(LineageFileName))
	if errors.Is(err, fs.ErrPermission) || isResourceExhausted(err) {
		return err
	}
	if err == nil {
		err = codec.Unmarshal(contents, &chains)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.options.Logger.Warn("cannot read the catalog's lineage", "error", err)
	}
	h.storedLineage = h.options.Lineage.AddChains(chains...)
	return nil
}

// storeLineage makes the current lineage durable.
func (h *Host) storeLineage() error {
	h.lineageLock.Lock()
	defer h.lineageLock.Unlock()
	state := h.options.Lineage.GetState()
	if state == h.storedLineage || len(state.ListChains()) == 0 || h.ctx.Err() != nil {
		return h.ctx.Err()
	}
	err := vfsfile.Replace(h.options.FS, h.getPath(LineageFileName), codec.Marshal(state.ListChains()))
	if err == nil {
		h.storedLineage = state
	}
	return err
}

// runLineageStore stores each change of the lineage, until Close.
func (h *Host) runLineageStore() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-h.options.Lineage.GetChangeSignal():
		}
		for err := h.storeLineage(); err != nil && h.ctx.Err() == nil; err = h.storeLineage() {
			h.options.Logger.Warn("cannot store the catalog's lineage", "error", err)
			_ = wait.Sleep(h.ctx, lineageRetryDelay)
		}
	}
}

// handleExchange also asks a server back that knows a higher lineage, so an answer means that this server has learned it.
func (h *Host) handleExchange(ctx context.Context, peer *identity.Peer, request *lineage.ExchangeRequest) (*lineage.Update, error) {
	if request.SignedConfig != nil {
		if err := peer.RequireAdministrator(); err != nil {
			return nil, err
		}
		if err := h.options.Lineage.AcceptAddresses(request.SignedConfig); err != nil {
			return nil, err
		}
	}
	if link := request.Recovery; link != nil {
		if err := peer.RequireAdministrator(); err != nil {
			return nil, err
		}
		if err := h.acceptRecovery(link); err != nil {
			return nil, err
		}
		// A handler that waited for a blocked disk would keep the server from stopping.
		select {
		case err := <-startGuarded(h.storeLineage):
			if err != nil {
				return nil, errcode.New(errcode.Unavailable, "store the catalog's lineage: %v", err)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if peer.IsServer() && request.KnownLineage.GetIndex() > h.options.Lineage.GetState().Current.GetIndex() {
		h.options.Lineage.AskServers(ctx, h.options.Client, []topology.ServerID{peer.Server}, 1, nil)
		// A later configuration may have voided that lineage, and the answer passes it on.
		if state := h.options.Lineage.GetState(); request.KnownLineage.GetIndex() > state.Current.GetIndex() && request.KnownConfigSerial >= state.Config.Serial {
			return nil, errcode.New(errcode.Unavailable, "%s cannot fetch or verify the lineage of %s (%s)", h.options.Self, peer.Server, request.KnownLineage)
		}
	}
	return new(h.options.Lineage.AnswerQuery(&request.Query)), nil
}

// acceptRecovery returns nil if link is then the current lineage.
func (h *Host) acceptRecovery(link *lineage.Link) error {
	if state := h.options.Lineage.AddChains(lineage.Chain{*link}); state.Current == nil || state.HasConflict() || !state.Current.IsEqual(&link.Lineage) {
		return errcode.New(errcode.Stale, "%s knows another lineage than the one of this recovery (%s), or does not trust its signer", h.options.Self, &link.Lineage)
	}
	return nil
}
