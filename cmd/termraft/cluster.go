package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
)

const (
	clusterHostCount = 5
	// clusterPortStride separates the HTTP ports from the pipelined ports, and those from the peer ports.
	clusterPortStride = 100
)

type clusterFlags struct {
	schedulerFlags
	dataDirectory string
	basePort      uint16
	restartDelay  time.Duration
}

func newClusterCommand() *cobra.Command {
	var f clusterFlags
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Run the reference scheduler as five processes on loopback",
		Long: `Run the reference scheduler as five "termraft serve" processes on loopback, until Ctrl-C.

If none of the five data directories exists, the command initializes a new cluster. The data is kept
across runs. A host that exits is restarted after --restart-delay. If all five are down at once,
the command exits with an error.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runCluster(command, &f) },
	}
	f.addTo(command, slog.LevelWarn)
	flags := command.Flags()
	flags.StringVar(&f.dataDirectory, "data-dir", "termraft-data", "directory that holds each host's data directory")
	flags.Var(newDecimalValue(&f.basePort, 7100), "base-port",
		"host N listens on this port +N (HTTP), +100+N (pipelined) and +200+N (peers); 0 picks free ports")
	flags.DurationVar(&f.restartDelay, "restart-delay", 5*time.Second, "delay before a host that exited is restarted")
	return command
}

func runCluster(command *cobra.Command, flags *clusterFlags) error {
	if err := flags.validate(); err != nil {
		return err
	}
	hosts, err := planClusterHosts(command.Context(), flags)
	if err != nil {
		return err
	}
	supervisor := &clusterSupervisor{
		flags: flags, hosts: hosts, output: command.OutOrStdout(), logOutput: command.ErrOrStderr(),
		events: make(chan hostProcessEvent),
	}
	return supervisor.runHosts(command.Context(), !slices.ContainsFunc(hosts, (*clusterHost).hasDataDirectory))
}

// clusterHost is one host of `termraft cluster`, across its restarts.
type clusterHost struct {
	id                         int
	httpAddress, clientAddress string
	dataDirectory              string
	arguments                  []string
	processID                  int
}

// hasDataDirectory also counts an empty directory, which may be the mount point of a missing volume.
func (h *clusterHost) hasDataDirectory() bool {
	_, err := os.Lstat(h.dataDirectory)
	return !errors.Is(err, os.ErrNotExist)
}

func planClusterHosts(ctx context.Context, flags *clusterFlags) ([]*clusterHost, error) {
	addresses, err := findClusterAddresses(ctx, int(flags.basePort))
	if err != nil {
		return nil, fmt.Errorf("--base-port is %d: %w (is another cluster running?)", flags.basePort, err)
	}
	var hosts []*clusterHost
	var peers []string
	for index := range clusterHostCount {
		hosts = append(
			hosts,
			&clusterHost{
				id:            index + 1,
				dataDirectory: filepath.Join(flags.dataDirectory, fmt.Sprint("host-", index+1)),
				httpAddress:   addresses[index],
				clientAddress: addresses[clusterHostCount+index],
			},
		)
		peers = append(peers, fmt.Sprintf("%d=%s", index+1, addresses[2*clusterHostCount+index]))
	}
	for _, host := range hosts {
		if err := adoptIntactDirectory(host.dataDirectory); err != nil {
			return nil, err
		}
		host.arguments = append([]string{
			"serve", fmt.Sprint("--id=", host.id), "--peers=" + strings.Join(peers, ","),
			"--data-dir=" + host.dataDirectory,
			"--http-address=" + host.httpAddress, "--client-address=" + host.clientAddress, "--stop-on-stdin-close",
		}, flags.formatArguments()...)
	}
	return hosts, nil
}

// listClusterPortOffsets returns the offsets of the HTTP, pipelined and peer ports from the base port, in that order.
func listClusterPortOffsets() (offsets []int) {
	for index := range 3 * clusterHostCount {
		offsets = append(offsets, index/clusterHostCount*clusterPortStride+index%clusterHostCount+1)
	}
	return offsets
}

// findClusterAddresses returns the HTTP, pipelined and peer addresses, in that order, after checking that all are free.
func findClusterAddresses(ctx context.Context, basePort int) (addresses []string, err error) {
	// A released port in the kernel's ephemeral range can be reassigned at any moment, so basePort 0 selects lower ones.
	if basePort == 0 {
		for range 100 {
			if addresses, err = findClusterAddresses(ctx, 20_000+rand.IntN(12_000)); err == nil {
				break
			}
		}
		return addresses, err
	}
	var listeners []net.Listener
	defer func() {
		for _, listener := range listeners {
			err = errors.Join(err, listener.Close())
		}
	}()
	for _, offset := range listClusterPortOffsets() {
		listener, err := listenForClients(ctx, fmt.Sprint("127.0.0.1:", basePort+offset), nil)
		if err != nil {
			return nil, err
		}
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func printClusterUsage(output io.Writer, flags *clusterFlags, hosts []*clusterHost) {
	_, _ = fmt.Fprintf(output, "%d hosts and %d groups are ready. Data is in %s.\n\n",
		len(hosts), flags.groupCount, flags.dataDirectory)
	for _, host := range hosts {
		_, _ = fmt.Fprintf(output, "  host %d  pid %d  http://%s  pipelined %s\n",
			host.id, host.processID, host.httpAddress, host.clientAddress)
	}
	// With fewer than five replicas, the ring placement always puts group 1 on the second host.
	_, _ = fmt.Fprintf(output, `
Register a worker (its lease lasts %v), submit a task and see where it runs:

  curl -X PUT "%[2]s/workers/worker-1?lease_clock=$(curl -s %[2]s | sed 's/.*://; s/}//')"
  curl -X PUT "%[2]s/tasks/task-1?lease_clock=$(curl -s %[2]s | sed 's/.*://; s/}//')" -d 'any spec'
  curl %[2]s/tasks/task-1

Press Ctrl-C to stop.
`, flags.leaseDuration, "http://"+hosts[1].httpAddress+"/v1/groups/1")
}

// adoptIntactDirectory keeps the votes of a host whose ports, like those of all its peers, may differ from the last run's.
// The host itself handles a directory that is missing, in use, copied or damaged.
func adoptIntactDirectory(path string) error {
	if report, err := termraft.InspectDataDir(path); err == nil && report.Condition == termraft.ConditionIntact {
		return termraft.AdoptDataDir(path)
	}
	return nil
}
