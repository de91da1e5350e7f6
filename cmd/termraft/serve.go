package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/listen"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// servedHost is the state of one run of `termraft serve`.
type servedHost struct {
	flags   *serveFlags
	logger  *slog.Logger
	host    *termraft.Host
	service *scheduler.Service
	// initialHosts holds the hosts of the placement.
	initialHosts []termraft.HostID
	// isJoining says that the host creates no groups.
	isJoining bool
	// groupsStarted is set once host and service are set and the groups of the placement have their initial voters.
	groupsStarted atomic.Bool
}

func runServe(command *cobra.Command, flags *serveFlags) (err error) {
	peers, err := flags.parsePeers()
	if err := errors.Join(err, flags.validate()); err != nil {
		return err
	}
	var tlsConfig *tls.Config
	if flags.tlsFiles != (certs.Files{}) {
		if tlsConfig, err = certs.LoadTLSConfig(flags.tlsFiles); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	if flags.stopOnStdinClose {
		go func() {
			defer cancel()
			_, _ = io.Copy(io.Discard, command.InOrStdin())
		}()
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: flags.logLevel}))
	logger = guard.WrapLogger(logger)
	served := &servedHost{flags: flags, logger: logger.With("host", flags.hostID)}
	served.host, err = termraft.Open(termraft.Config{
		ClusterID: flags.clusterID, HostID: termraft.HostID(flags.hostID), DataDir: flags.dataDirectory,
		Peers: peers, ListenAddr: flags.listenAddress, ElectionTimeout: flags.electionTimeout,
		AdvertiseAddr: flags.advertiseAddress, Zone: flags.zone, Metadata: flags.metadata,
		DeadHostTimeout: flags.deadHostTimeout, RejoinAtNewAddress: flags.rejoinAtNewAddress, Spare: flags.join && flags.zone == "",
		TLS: tlsConfig, InsecurePlaintext: flags.insecurePlaintext, Logger: logger, OnUnknownGroup: served.joinGroup,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, served.host.Close()) }()
	if err := served.startGroups(slices.Sorted(maps.Keys(peers))); err != nil {
		return err
	}
	if err := served.startProbeServer(ctx); err != nil {
		return err
	}
	return served.serveClients(ctx, tlsConfig, command.OutOrStdout())
}

// joinGroup starts a replica that a leader has added to this host, or that was created on it. The service starts it,
// not the library, because the service must know which state machine belongs to the running replica.
func (s *servedHost) joinGroup(id termraft.GroupID) (termraft.GroupConfig, bool) {
	if s.groupsStarted.Load() {
		// The call is repeated if the group's previous replica has not finished stopping.
		_, err := s.service.StartGroup(id, nil)
		if err != nil && !errors.Is(err, termraft.ErrClosed) && !errors.Is(err, termraft.ErrGroupRunning) {
			s.logger.Warn("joining a group failed", "group", id, "error", err)
		}
	}
	return termraft.GroupConfig{}, false
}

// newHTTPHandler mounts every HTTP handler of the host, behind one authorization check.
func (s *servedHost) newHTTPHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/v1/", s.service.NewHTTPHandler())
	s.mountAdminHandlers(mux)
	if s.flags.allowsAnonymousClients() {
		return access.ProtectWith(access.CheckOrigin, mux)
	}
	return access.Policy{Host: s.host, Role: access.AnyRole}.Protect(mux)
}

func (s *servedHost) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: limitWriteTime(handler), ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, WriteTimeout: httpChunkTimeout,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelInfo), ConnState: limitUnsentBytes,
	}
}

// serveClients runs both client ports until ctx is done, then shuts them down gracefully.
func (s *servedHost) serveClients(ctx context.Context, tlsConfig *tls.Config, output io.Writer) error {
	httpListener, err := listenForClients(ctx, s.flags.httpAddress, tlsConfig)
	if err != nil {
		return fmt.Errorf("--http-address: %w", err)
	}
	clientListener, err := listenForClients(ctx, s.flags.clientAddress, tlsConfig)
	if err != nil {
		return errors.Join(fmt.Errorf("--client-address: %w", err), httpListener.Close())
	}
	s.logger.Info("listening for clients", "http_address", httpListener.Addr(), "client_address", clientListener.Addr())
	httpListener = listen.LimitHTTP(httpListener, listen.TierHTTP, s.logger)
	httpServer := s.newHTTPServer(s.newHTTPHandler())
	var options scheduler.ServerOptions
	if s.flags.allowsAnonymousClients() {
		options.Authorize = access.AllowConnection
	}
	clientServer := s.service.NewServer(options)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return clientServer.Serve(clientListener) })
	group.Go(func() error {
		if err := httpServer.Serve(httpListener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	for _, shutdown := range []func(context.Context) error{httpServer.Shutdown, clientServer.Shutdown} {
		group.Go(func() error {
			<-ctx.Done()
			// Every library call returns within two election timeouts.
			graceCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*s.flags.electionTimeout)
			defer cancel()
			if err := shutdown(graceCtx); err != nil {
				s.logger.Warn("clients were still connected at the end of the shutdown grace period", "error", err)
			}
			return nil
		})
	}
	group.Go(func() error {
		if err := s.host.WaitReady(ctx); err == nil {
			s.storeInitialHosts()
			writeUnlessDone(ctx, output, fmt.Sprintf("host %d is ready with %d groups: HTTP on %s, pipelined protocol on %s\n",
				s.host.ID(), len(s.host.Groups()), httpListener.Addr(), clientListener.Addr()))
		} else if ctx.Err() == nil {
			s.logger.Warn("a replica is not ready", "error", err)
		}
		return nil
	})
	return group.Wait()
}

// writeUnlessDone returns once ctx is done even if output blocks, as it does if it shares a pipe with an unread log.
func writeUnlessDone(ctx context.Context, output io.Writer, text string) {
	written := make(chan struct{})
	go func() {
		defer close(written)
		_, _ = io.WriteString(output, text)
	}()
	select {
	case <-written:
	case <-ctx.Done():
	}
}

func listenForClients(ctx context.Context, address string, tlsConfig *tls.Config) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil || tlsConfig == nil {
		return listener, err
	}
	return tls.NewListener(listener, tlsConfig), nil
}
