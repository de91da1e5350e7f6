//go:build linux

package driver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/host"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
)

const (
	defaultCoresPerHost = 2
	// logExcerptBytes is how much of a host's output an error includes.
	logExcerptBytes = 3000
)

type hostProcess struct {
	*subprocess.Process
	client *rpc.Client
}

// cluster is this machine's host processes of one trial, and their working directory.
type cluster struct {
	directory string
	// processes is keyed by host index.
	processes       map[int]hostProcess
	addressReleases []func()
}

// selectCores returns the cores of each host, or nil if fewer than needed are available from firstCore on. That is an
// error if counts is set, which has one core count for all hosts, or one for each.
func selectCores(firstCore int, counts []int) ([][]int, error) {
	hostCounts := counts
	switch len(counts) {
	case 0:
		hostCounts = slices.Repeat([]int{defaultCoresPerHost}, load.HostCount)
	case 1:
		hostCounts = slices.Repeat(counts, load.HostCount)
	}
	if len(hostCounts) != load.HostCount || slices.Min(hostCounts) < 1 {
		return nil, fmt.Errorf("cores is %v, expected 1 or %d positive counts", counts, load.HostCount)
	}
	available, err := subprocess.ListCores()
	if err != nil {
		return nil, fmt.Errorf("list the available cores: %w", err)
	}
	available = slices.DeleteFunc(available, func(core int) bool { return core < firstCore })
	var cores [][]int
	remaining := available
	for _, count := range hostCounts {
		if count > len(remaining) && len(counts) == 0 {
			return nil, nil
		}
		if count > len(remaining) {
			return nil, fmt.Errorf("cores is %v, but only %d are available from first-core %d", hostCounts, len(available), firstCore)
		}
		cores, remaining = append(cores, remaining[:count]), remaining[count:]
	}
	return cores, nil
}

// reserveAddresses returns an address for each host, which stays reserved until stopProcesses.
func (c *cluster) reserveAddresses() (addresses []string, err error) {
	for range load.HostCount {
		address, release, err := loopback.ReserveAddress()
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
		c.addressReleases = append(c.addressReleases, release)
	}
	return addresses, nil
}

// getHostEnvironment returns this process's environment without runtime tuning, followed by additions.
func getHostEnvironment(additions []string) []string {
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name == "GOGC" || name == "GOMAXPROCS" || name == "GOMEMLIMIT"
	})
	return slices.Concat(inherited, additions, []string{host.ProcessVariable + "=1"})
}

func (c *cluster) getLogPath(index int) string {
	return filepath.Join(c.directory, fmt.Sprintf("host%d.log", index))
}

// startProcess starts the host with the given index, pinned to cores unless that is empty.
func (c *cluster) startProcess(
	index int, executable string, environment []string, cores []int, counters *os.File,
) error {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("socketpair: %w", err)
	}
	client := rpc.NewClient(os.NewFile(uintptr(descriptors[0]), "control"))
	hostSocket := os.NewFile(uintptr(descriptors[1]), "control")
	defer func() { _ = hostSocket.Close() }()
	output, err := os.Create(c.getLogPath(index))
	if err != nil {
		return errors.Join(err, client.Close())
	}
	defer func() { _ = output.Close() }()
	command := &exec.Cmd{
		Path: executable, Dir: c.directory, Env: environment, Stdout: output, Stderr: output,
		ExtraFiles: []*os.File{hostSocket, counters},
	}
	process, err := subprocess.Start(command, subprocess.Options{Cores: cores})
	if err != nil {
		return errors.Join(err, client.Close())
	}
	c.processes[index] = hostProcess{process, client}
	return nil
}

// callHosts calls a method of host.Service on each of hosts concurrently, and returns the replies in the same order.
func callHosts[Argument, Reply any](
	ctx context.Context, c *cluster, hosts []int, method string, getArgument func(host int) Argument,
) ([]Reply, error) {
	replies := make([]Reply, len(hosts))
	calls, ctx := errgroup.WithContext(ctx)
	for position, index := range hosts {
		calls.Go(func() error {
			call := c.processes[index].client.Go("Service."+method, getArgument(index), &replies[position], nil)
			var err error
			select {
			case <-call.Done:
				err = call.Error
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
			if err != nil {
				return fmt.Errorf("%s on host %d: %w%s", method, index, err, c.readLogExcerpt(index))
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return replies, nil
}

func getNoArgument(int) struct{} { return struct{}{} }

// readLogExcerpt returns a host's output from its panic, or else the end of it, after a line break.
func (c *cluster) readLogExcerpt(index int) string {
	data, err := os.ReadFile(c.getLogPath(index))
	if err != nil {
		return "\n" + err.Error()
	}
	output := "\n" + string(data)
	start := max(strings.Index(output, "\npanic: "), strings.Index(output, "\nfatal error: "))
	if start < 0 {
		start = max(0, len(output)-logExcerptBytes)
	}
	return strings.TrimRight("\n"+strings.TrimSpace(output[start:min(start+logExcerptBytes, len(output))]), "\n")
}

// measureDiskBytes returns the space that the cluster's files occupy, preallocation included.
func (c *cluster) measureDiskBytes() int64 {
	var total int64
	// Hosts delete files during the walk, so errors are expected and skipped.
	_ = filepath.Walk(c.directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}

// stopProcesses kills all hosts, waits for them, and releases their addresses.
func (c *cluster) stopProcesses() {
	for _, process := range c.processes {
		process.Kill()
		_ = process.client.Close()
	}
	for _, release := range c.addressReleases {
		release()
	}
	c.addressReleases = nil
}

// removeDirectory deletes the cluster's files, and syncs the deletion so that it does not slow the next trial.
func (c *cluster) removeDirectory() error {
	if err := os.RemoveAll(c.directory); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(c.directory))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
