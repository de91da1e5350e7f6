package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// schedulerFlags are the flags that serve and cluster share.
type schedulerFlags struct {
	groupCount, replicaCount       int
	electionTimeout, leaseDuration time.Duration
	deadHostTimeout                time.Duration
	logLevel                       slog.Level
}

const maxServeGroupCount = 100_000

func (f *schedulerFlags) addTo(command *cobra.Command, defaultLogLevel slog.Level) {
	flags := command.Flags()
	flags.Var(newDecimalValue(&f.groupCount, 300), "groups", "number of initial groups; their IDs start at 1")
	flags.Var(newDecimalValue(&f.replicaCount, 5), "replicas", "replicas of each group, at most one on each host")
	flags.DurationVar(&f.electionTimeout, "election-timeout", time.Second, "Raft election timeout")
	flags.DurationVar(&f.deadHostTimeout, "dead-host-timeout", termraft.DefaultDeadHostTimeout,
		"time for which a host must be silent before its replicas are replaced")
	flags.DurationVar(&f.leaseDuration, "lease-duration", scheduler.DefaultLeaseDuration,
		"time after a worker's latest renewal at which it expires")
	flags.TextVar(&f.logLevel, "log-level", defaultLogLevel, "`level`: debug, info, warn or error")
}

func (f *schedulerFlags) validate() error {
	switch {
	case f.groupCount < 1 || f.groupCount > maxServeGroupCount:
		return fmt.Errorf("--groups is %d, expected 1 to %d", f.groupCount, maxServeGroupCount)
	case f.replicaCount < 1:
		return fmt.Errorf("--replicas is %d, expected at least 1", f.replicaCount)
	case f.electionTimeout <= 0:
		return fmt.Errorf("--election-timeout is %v, expected a positive duration", f.electionTimeout)
	case f.deadHostTimeout < f.electionTimeout:
		return fmt.Errorf("--dead-host-timeout is %v, expected at least --election-timeout", f.deadHostTimeout)
	case f.leaseDuration < scheduler.MinLeaseDuration:
		return fmt.Errorf("--lease-duration is %v, expected at least %v", f.leaseDuration, scheduler.MinLeaseDuration)
	}
	return nil
}

func (f *schedulerFlags) formatArguments() []string {
	return []string{
		fmt.Sprint("--groups=", f.groupCount), fmt.Sprint("--replicas=", f.replicaCount),
		fmt.Sprint("--election-timeout=", f.electionTimeout), fmt.Sprint("--lease-duration=", f.leaseDuration),
		fmt.Sprint("--log-level=", f.logLevel), fmt.Sprint("--dead-host-timeout=", f.deadHostTimeout),
	}
}

type serveFlags struct {
	schedulerFlags
	hostID                                    uint64
	clusterID, dataDirectory                  string
	peers                                     []string
	listenAddress, httpAddress, clientAddress string
	advertiseAddress, probeAddress, zone      string
	tlsFiles                                  certs.Files
	rejoinAtNewAddress                        bool
	join, stopOnStdinClose                    bool
	insecurePlaintext, insecureRemoteClients  bool
	// metadata has the addresses as they were given. A client verifies the certificate against the name that it dials.
	metadata map[string]string
}

// allowsAnonymousClients is false with TLS, where every client has a certificate, whose roles apply.
func (f *serveFlags) allowsAnonymousClients() bool {
	return f.insecureRemoteClients && f.tlsFiles == certs.Files{}
}

func newServeCommand() *cobra.Command {
	var f serveFlags
	command := &cobra.Command{
		Use:   "serve --id ID --peers ID=ADDRESS,... --data-dir DIR",
		Short: "Run one host of the reference scheduler",
		Long: `Run one host of the reference scheduler.

The first hosts of a cluster get the same --peers, --groups and --replicas, and create the groups
after one "termraft init". A later host needs only --listen, a --zone, and one running host in
--peers. The cluster then moves a share of the replicas to it; see "termraft rebalance".

The host prints one line on standard output when its replicas are ready. On SIGTERM or SIGINT it
finishes the requests in flight and hands over its leaderships.

Each flag can also be set in the environment: --data-dir is TERMRAFT_SERVE_DATA_DIR.`,
		Example: "  termraft serve --id 1 --peers 1=127.0.0.1:7301,2=127.0.0.1:7302,3=127.0.0.1:7303 --data-dir host-1\n" +
			"  termraft serve --id 4 --peers 1=127.0.0.1:7301 --listen 127.0.0.1:7304 --zone b --data-dir host-4",
		Args:    cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) error { return setFlagsFromEnvironment(command, os.Environ()) },
		RunE: func(command *cobra.Command, _ []string) error {
			f.metadata = f.buildMetadata()
			if err := f.resolveListenAddresses(command.ErrOrStderr()); err != nil {
				return err
			}
			return runServe(command, &f)
		},
	}
	f.addTo(command, slog.LevelInfo)
	flags := command.Flags()
	flags.Var(newDecimalValue(&f.hostID, 0), "id", "this host's ID (required)")
	flags.Var(newStringListValue(&f.peers), "peers",
		"`ID=HOST:PORT` of the peer ports of the first hosts, or of any running one, comma-separated (required)")
	flags.StringVar(&f.dataDirectory, "data-dir", "", "data directory, created if absent (required)")
	flags.StringVar(&f.clusterID, "cluster-id", "termraft-scheduler", "cluster name; peers with another are refused")
	flags.StringVar(&f.listenAddress, "listen", "", "address of the peer port (default: this host's entry in --peers)")
	flags.StringVar(&f.advertiseAddress, "advertise-address", "",
		"peer address that this host announces to the others (default: its entry in --peers)")
	flags.BoolVar(&f.rejoinAtNewAddress, "rejoin-at-new-address", false,
		`if the advertised address has changed, act as after "termraft adopt --rejoin"; never set it on a copy`)
	flags.StringVar(&f.zone, "zone", "", "failure domain of this host; every group spreads its voters over zones")
	flags.StringVar(&f.httpAddress, "http-address", "127.0.0.1:7101", "address of the HTTP API")
	flags.StringVar(&f.clientAddress, "client-address", "127.0.0.1:7201", "address of the pipelined protocol")
	flags.StringVar(&f.probeAddress, "probe-address", "",
		"address of /serving, /ready and /safe-to-stop, in plaintext and for any caller (default: none)")
	flags.BoolVar(&f.join, "join", false,
		"create no groups, as when --peers does not list --id; without --zone, stay empty until a group needs a host")
	flags.StringVar(&f.tlsFiles.CA, "tls-ca", "", "PEM file of the authority of peers' and clients' certificates")
	flags.StringVar(&f.tlsFiles.Certificate, "tls-cert", "", "PEM file of this host's certificate, for all ports")
	flags.StringVar(&f.tlsFiles.Key, "tls-key", "", "PEM file of this host's private key")
	flags.BoolVar(&f.insecurePlaintext, "insecure-plaintext", false, "allow peers off loopback without TLS")
	flags.BoolVar(&f.insecureRemoteClients, "insecure-remote-clients", false,
		"allow clients off loopback without a certificate; no effect with TLS")
	flags.BoolVar(&f.stopOnStdinClose, "stop-on-stdin-close", false,
		"shut down when standard input closes, as a pipe does when the parent process dies")
	command.MarkFlagsRequiredTogether("tls-ca", "tls-cert", "tls-key")
	command.MarkFlagsMutuallyExclusive("tls-cert", "insecure-plaintext")
	for _, name := range []string{"id", "peers", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

// parsePeers returns the address book of --peers.
func (f *serveFlags) parsePeers() (map[termraft.HostID]string, error) {
	if len(f.peers) == 0 {
		return nil, errors.New("--peers is empty, expected at least one ID=HOST:PORT")
	}
	peers := map[termraft.HostID]string{}
	for _, entry := range f.peers {
		idText, address, _ := strings.Cut(entry, "=")
		id, idErr := parseHostID(idText)
		if _, _, err := net.SplitHostPort(address); err != nil || idErr != nil {
			return nil, fmt.Errorf("--peers has the entry %q, expected ID=HOST:PORT with a positive ID", entry)
		}
		if _, isDuplicate := peers[id]; isDuplicate {
			return nil, fmt.Errorf("--peers lists host %d twice", id)
		}
		peers[id] = address
	}
	if _, ok := peers[termraft.HostID(f.hostID)]; !ok && f.listenAddress == "" {
		return nil, fmt.Errorf("--id is %d, which --peers does not list; to join a running cluster, pass --listen", f.hostID)
	}
	return peers, nil
}
