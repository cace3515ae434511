package server

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// bootstrapCheckTimeout is the time after which a server counts as silent. It also paces the refusals.
const bootstrapCheckTimeout = 3 * time.Second

const bootstrapRetryDelay = 250 * time.Millisecond

// checkBootstrap refuses a new catalog while a server holds shares. It would call their files absent. So it also needs
// the answers of as many servers as a cold start.
func (s *Server) checkBootstrap(ctx context.Context) (refusal error) {
	ctx, cancel := context.WithTimeout(ctx, bootstrapCheckTimeout)
	defer cancel()
	signed, emptyCount := s.Credentials.GetConfig(), 0
	shareapi.HasShares.CallServers(ctx, s.TransportClient, signed.ListServers(), &struct{}{},
		func(server topology.ServerID, isUsed *bool, err error) bool {
			if err == nil && *isUsed {
				refusal = errcode.New(errcode.Precondition, "server %s holds shares of an earlier catalog, so %s must not start an empty one; "+
					"run 'coset admin restore-catalog', or erase the data directories of all servers", server, config.BootstrapFileName)
			} else if err == nil {
				emptyCount++
			}
			return refusal == nil
		})
	if refusal != nil {
		s.options.Logger.Error("the catalog is not bootstrapped", "error", refusal)
		<-ctx.Done()
	} else if requiredCount := signed.CountLineageQuorum(); emptyCount < requiredCount && !s.options.SkipsBootstrapQuorum {
		_ = wait.Sleep(ctx, bootstrapRetryDelay)
		return errcode.New(errcode.Unavailable, "a new catalog needs the answers of %d servers, and has %d", requiredCount, emptyCount)
	}
	return refusal
}

func (s *Server) handleHasShares(_ context.Context, peer *identity.Peer, _ *struct{}) (*bool, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	return new(hasShares(s.Store)), nil
}
