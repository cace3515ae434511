package rpccompare

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// fanOutFunc sends request to every server and waits for all responses.
// The first 4 bytes of a request are the size of its response.
type fanOutFunc func(ctx context.Context, request []byte) error

type stack struct {
	serve   func(*identity.Credentials, net.Listener) error
	connect func(*identity.Credentials, []topology.ServerID) fanOutFunc
}

var stacks = map[string]stack{
	"coset": {serveCoset, connectCoset},
	"grpc":  {serveGRPC, connectGRPC},
	"http2": {serveHTTP, connectHTTP},
}

var responseData = make([]byte, 1<<20)

func getResponse(request []byte) []byte { return responseData[:binary.LittleEndian.Uint32(request)] }

func serveCoset(self *identity.Credentials, listener net.Listener) error {
	server := transport.NewServer(transport.ServerOptions{Credentials: self})
	server.Handle(transport.ShareMethods, func(_ context.Context, request *transport.Request) (transport.Response, error) {
		return transport.Response{Body: buffer.Wrap(getResponse(request.Body))}, nil
	})
	return server.Serve(listener)
}

func connectCoset(self *identity.Credentials, servers []topology.ServerID) fanOutFunc {
	client := transport.NewClient(transport.ClientOptions{Credentials: self})
	return func(ctx context.Context, request []byte) (err error) {
		calls, done := make([]transport.Call, len(servers)), make(chan *transport.Call, len(servers))
		for index, server := range servers {
			calls[index].Request = transport.Message{Method: transport.ShareMethods, Body: request}
			client.Go(ctx, server, &calls[index], done)
		}
		for range servers {
			call := <-done
			call.Response.Body.Release()
			if call.Err != nil {
				err = call.Err
			}
		}
		return err
	}
}

// rawCodec passes gRPC's pooled buffers through without a copy.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, value any) error {
	contiguous := buffer.Get(data.Len())
	data.CopyTo(contiguous.Bytes)
	*value.(**buffer.Buffer) = contiguous
	return nil
}

const windowSize = 16 << 20

func serveGRPC(self *identity.Credentials, listener net.Listener) error {
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(self.NewServerTLSConfig())), grpc.ForceServerCodecV2(rawCodec{}),
		grpc.InitialWindowSize(windowSize), grpc.InitialConnWindowSize(windowSize))
	handler := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var request *buffer.Buffer
		if err := decode(&request); err != nil {
			return nil, err
		}
		defer request.Release()
		return getResponse(request.Bytes), nil
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "s", Methods: []grpc.MethodDesc{{MethodName: "m", Handler: handler}}}, nil)
	return server.Serve(listener)
}

func connectGRPC(self *identity.Credentials, servers []topology.ServerID) fanOutFunc {
	return callInParallel(self, servers, func(address string, config *tls.Config) fanOutFunc {
		conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy(),
			grpc.WithInitialWindowSize(windowSize), grpc.WithInitialConnWindowSize(windowSize))
		return func(ctx context.Context, request []byte) error {
			if err != nil {
				return err
			}
			var response *buffer.Buffer
			defer func() { response.Release() }()
			return conn.Invoke(ctx, "/s/m", request, &response, grpc.ForceCodecV2(rawCodec{}))
		}
	})
}

func serveHTTP(self *identity.Credentials, listener net.Listener) error {
	server := http.Server{TLSConfig: self.NewServerTLSConfig(), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := buffer.Get(int(request.ContentLength))
		defer body.Release()
		if _, err := io.ReadFull(request.Body, body.Bytes); err == nil {
			_, _ = writer.Write(getResponse(body.Bytes))
		}
	})}
	return server.ServeTLS(listener, "", "")
}

func connectHTTP(self *identity.Credentials, servers []topology.ServerID) fanOutFunc {
	return callInParallel(self, servers, func(address string, config *tls.Config) fanOutFunc {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
		return func(_ context.Context, request []byte) error {
			response, err := client.Post("https://"+address, "", bytes.NewReader(request))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body := buffer.Get(len(getResponse(request)))
			defer body.Release()
			_, err = io.ReadFull(response.Body, body.Bytes)
			return err
		}
	})
}

// callInParallel builds a fan-out from blocking calls.
func callInParallel(self *identity.Credentials, servers []topology.ServerID, connect func(string, *tls.Config) fanOutFunc) fanOutFunc {
	var calls []fanOutFunc
	for _, server := range servers {
		address, _ := self.GetConfig().GetAddress(server)
		calls = append(calls, connect(address, self.NewClientTLSConfig(server)))
	}
	return func(ctx context.Context, request []byte) error {
		var group errgroup.Group
		for _, call := range calls {
			group.Go(func() error { return call(ctx, request) })
		}
		return group.Wait()
	}
}
