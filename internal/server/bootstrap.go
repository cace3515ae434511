package server

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
)

// bootstrapCheckTimeout is the time after which a silent server does not prevent a bootstrap. It also paces the refusals.
const bootstrapCheckTimeout = 3 * time.Second

// checkBootstrap refuses a new catalog while a server holds shares. It would call their files absent.
func (s *Server) checkBootstrap(ctx context.Context) (refusal error) {
	ctx, cancel := context.WithTimeout(ctx, bootstrapCheckTimeout)
	defer cancel()
	shareapi.HasShares.CallServers(ctx, s.TransportClient, s.Credentials.GetConfig().ListServers(), &struct{}{},
		func(server topology.ServerID, isUsed *bool, err error) bool {
			if err == nil && *isUsed {
				refusal = errcode.New(errcode.Precondition, "server %s holds shares of an earlier catalog, so %s must not start an empty one; "+
					"run 'coset admin restore-catalog', or erase the data directories of all servers", server, config.BootstrapFileName)
			}
			return refusal == nil
		})
	if refusal != nil {
		s.options.Logger.Error("the catalog is not bootstrapped", "error", refusal)
		<-ctx.Done()
	}
	return refusal
}

func (s *Server) handleHasShares(_ context.Context, peer *identity.Peer, _ *struct{}) (*bool, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	return new(hasShares(s.Store)), nil
}
