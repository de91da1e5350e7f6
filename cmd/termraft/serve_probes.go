package main

import (
	"context"
	"fmt"

	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/listen"
)

// startProbeServer serves the probes in plaintext until ctx is done, so that they fail as soon as a shutdown begins.
func (s *servedHost) startProbeServer(ctx context.Context) error {
	if s.flags.probeAddress == "" {
		return nil
	}
	listener, err := listenForClients(ctx, s.flags.probeAddress, nil)
	if err != nil {
		return fmt.Errorf("--probe-address: %w", err)
	}
	s.logger.Info("listening for probes", "address", listener.Addr())
	server := s.newHTTPServer(admin.NewProbeHandler(s.host))
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() {
		if err := server.Serve(listen.LimitHTTP(listener, listen.TierProbe, s.logger)); ctx.Err() == nil {
			s.logger.Error("the probe port has failed", "error", err)
		}
	}()
	return nil
}
