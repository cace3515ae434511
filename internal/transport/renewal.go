package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// A process whose certificate has expired, is from a retired CA or has outdated grants can make no call. It fetches its
// renewal over a connection with a protocol of its own. The handshake proves only that it holds the key of the certificate
// that it presents. The server sends one status byte and then, if there is one, a valid later certificate for that key.

const (
	renewalProtocolName = "coset-renewal/1"
	// renewalAnswered is the status byte. Without it, the server could not ask the catalog.
	renewalAnswered = 1

	maxRenewalSize = 2 * identity.MaxSignedConfigSize
	renewalTimeout = 5 * time.Second
	// minRenewalInterval is how long a client believes that it has no renewal.
	minRenewalInterval = time.Second
)

var errRenewalUnanswered = errors.New("the server could not look for a renewed certificate")

// FindCertificateFunc returns the newest published certificate of a subject in PEM, or nil if there is none.
type FindCertificateFunc func(ctx context.Context, subject string) ([]byte, error)

// acceptRenewals makes config skip the verification of a peer that asks for a renewal.
func acceptRenewals(config *tls.Config) *tls.Config {
	renewal := config.Clone()
	renewal.NextProtos, renewal.VerifyConnection, renewal.SessionTicketsDisabled = []string{renewalProtocolName}, nil, true
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, renewalProtocolName) {
			return renewal, nil
		}
		return nil, nil
	}
	return config
}

func (s *Server) serveRenewal(ctx context.Context, conn *tls.Conn) {
	defer conn.Close()
	presented := conn.ConnectionState().PeerCertificates[0]
	claims, err := identity.ParseClaims(presented)
	if err != nil {
		return
	}
	var published []byte
	if s.options.FindCertificate != nil {
		ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
		defer cancel()
		if published, err = s.options.FindCertificate(ctx, claims.GetSubject()); err != nil {
			return
		}
	}
	if !s.options.Credentials.IsRenewalOf(published, presented) {
		published = nil
	}
	_ = conn.SetWriteDeadline(time.Now().Add(renewalTimeout))
	_, _ = conn.Write(slices.Concat([]byte{renewalAnswered}, s.options.Credentials.AppendRenewalConfig(published), s.options.Credentials.EncodeConfigForSpare(presented)))
}

// renewalState lets the connections of a client share one request.
type renewalState struct {
	requests singleflight.Group
	// answerTime is when a server last answered.
	answerTime atomic.Int64
}

// renewCertificate installs the process's renewed certificate, if server knows of one.
func (c *Client) renewCertificate(server topology.ServerID) error {
	_, err, _ := c.renewal.requests.Do("", func() (any, error) {
		if last := time.Duration(c.renewal.answerTime.Load()); last != 0 && wait.GetMonotonicTime()-last < minRenewalInterval {
			return nil, nil
		}
		published, err := c.fetchRenewal(server)
		if err != nil {
			return nil, err
		}
		c.renewal.answerTime.Store(int64(wait.GetMonotonicTime()))
		// A certificate that cannot be stored still serves this process, and the operator sees that it is not installed.
		_, _ = c.options.Credentials.InstallRenewal(published)
		return nil, nil
	})
	return err
}

func (c *Client) fetchRenewal(server topology.ServerID) ([]byte, error) {
	address, err := c.getAddress(server)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.ctx, renewalTimeout)
	defer cancel()
	rawConn, err := c.options.Dial(ctx, c.getHolder(server), address)
	if err != nil {
		return nil, err
	}
	defer rawConn.Close()
	defer context.AfterFunc(ctx, func() { _ = rawConn.Close() })()
	config := c.options.Credentials.NewRenewalTLSConfig(server)
	config.NextProtos = []string{renewalProtocolName}
	answer, err := io.ReadAll(io.LimitReader(tls.Client(rawConn, config), maxRenewalSize))
	if len(answer) == 0 {
		return nil, errors.Join(errRenewalUnanswered, err)
	}
	return answer[1:], nil
}
