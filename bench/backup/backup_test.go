//go:build linux

package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
)

const hostCount, groupCount = 9, 40

// cluster runs the hosts on loopback. Its slices are indexed by the host id minus one.
type cluster struct {
	*testing.B
	id, directory, binary string
	peers, addresses      []string
	processes             []*subprocess.Process
	commands              []*exec.Cmd
}

func newCluster(b *testing.B, id, binary string) *cluster {
	c := &cluster{B: b, id: id, directory: b.TempDir(), binary: binary}
	for range hostCount {
		for _, list := range []*[]string{&c.peers, &c.addresses} {
			address, release, err := loopback.ReserveAddress()
			require.NoError(b, err)
			b.Cleanup(release)
			*list = append(*list, address)
		}
	}
	return c
}

func (c *cluster) getDataDirectory(index int) string {
	return filepath.Join(c.directory, fmt.Sprint(index+1))
}

func (c *cluster) startHosts() {
	for i := range hostCount {
		command, err := subprocess.NewSelfCommand(fmt.Sprint("-host-process=", i+1), fmt.Sprint("-group-mib=", *groupMiB),
			"-cluster-id", c.id, "-peers", strings.Join(c.peers, ","), "-http", c.addresses[i], "-data", c.getDataDirectory(i))
		require.NoError(c, err)
		process, err := subprocess.Start(command, subprocess.Options{})
		require.NoError(c, err)
		c.Cleanup(process.Kill)
		c.processes, c.commands = append(c.processes, process), append(c.commands, command)
	}
}

func (c *cluster) runCommand(format string, arguments ...any) ([]byte, error) {
	command := exec.CommandContext(c.Context(), c.binary, strings.Fields(fmt.Sprintf(format, arguments...))...)
	command.Env = []string{"TERMRAFT_ADDRESS=" + c.addresses[0]}
	command.Stderr = os.Stderr
	return command.Output()
}

func getJSON[T any](address, path string) (result T, err error) {
	response, err := http.Get("http://" + address + path)
	if err != nil {
		return result, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return result, fmt.Errorf("GET %s: %s", path, response.Status)
	}
	return result, json.NewDecoder(response.Body).Decode(&result)
}

func (c *cluster) waitForHosts(path string) {
	for _, address := range c.addresses {
		require.WaitUntil(c, 5*time.Minute, "a host answers "+path, func() bool {
			_, err := getJSON[json.RawMessage](address, path)
			return err == nil
		})
	}
}

func (c *cluster) getAppliedIndexes() map[termraft.GroupID]uint64 {
	highest := map[termraft.GroupID]uint64{}
	for _, address := range c.addresses {
		indexes, err := getJSON[map[termraft.GroupID]uint64](address, "/indexes")
		require.NoError(c, err)
		for id, index := range indexes {
			highest[id] = max(highest[id], index)
		}
	}
	return highest
}

func (c *cluster) getPlacement() termraft.PlacementStatus {
	status, err := getJSON[termraft.PlacementStatus](c.addresses[0], "/admin/api/placement")
	require.NoError(c, err)
	return status
}

func (c *cluster) getPeakMemoryMiB(index int) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.commands[index].Process.Pid))
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB float64
	_, scanErr := fmt.Sscan(field, &peakKiB)
	require.NoError(c, err, scanErr)
	return peakKiB / 1024
}

func (c *cluster) createGroups() {
	c.startHosts()
	c.waitForHosts("/indexes")
	_, err := c.runCommand("init")
	for id := 1; id <= groupCount && err == nil; id++ {
		_, err = c.runCommand("groups create %d --voter-count 3", id)
	}
	require.NoError(c, err)
	c.waitForHosts("/admin/api/ready")
	time.Sleep(10 * time.Second) // for compactions, after which every move needs a snapshot
}

// backUp moves the replicas off host 9 meanwhile, and kills host 8.
func (c *cluster) backUp(path string) termraft.BackupInfo {
	movingCount := c.getPlacement().Hosts[8].ReplicaCount
	go func() { _, _ = c.runCommand("decommission 9 --confirm --timeout 1h") }() // it may outlast the backup
	defer time.AfterFunc(5*time.Second, c.processes[7].Kill).Stop()
	startedAt := time.Now()
	output, err := c.runCommand("backup %s --json", path)
	var info termraft.BackupInfo
	require.NoError(c, err, json.Unmarshal(output, &info))
	c.ReportMetric(time.Since(startedAt).Seconds(), "backup-s")
	c.ReportMetric(c.getPeakMemoryMiB(0), "gatherer-MiB")
	for _, host := range c.getPlacement().Hosts {
		if host.ID == 9 {
			movingCount -= host.ReplicaCount
		}
	}
	c.ReportMetric(float64(movingCount), "finished-moves")
	return info
}

func (c *cluster) restoreHosts(path string) {
	startedAt := time.Now()
	var restores errgroup.Group
	for i := range hostCount {
		restores.Go(func() error {
			_, err := c.runCommand("restore --data-dir %s --cluster-id %s --id %d %s", c.getDataDirectory(i), c.id, i+1, path)
			if _, statErr := os.Stat(filepath.Join(c.getDataDirectory(i), "metadata")); i == 8 && statErr != nil {
				return nil // all its replicas had moved
			}
			return err
		})
	}
	require.NoError(c, restores.Wait())
	c.startHosts()
	c.waitForHosts("/admin/api/ready")
	c.ReportMetric(time.Since(startedAt).Seconds(), "restore-s")
}

// BenchmarkNineHosts needs four times the state's size on the disk.
func BenchmarkNineHosts(b *testing.B) {
	binary, path := filepath.Join(b.TempDir(), "termraft"), filepath.Join(b.TempDir(), "backup")
	require.NoError(b, exec.CommandContext(b.Context(), "go", "build", "-o", binary, "../../cmd/termraft").Run())
	original := newCluster(b, "original", binary)
	original.createGroups()
	committed := original.getAppliedIndexes()
	info := original.backUp(path)
	for _, process := range original.processes {
		process.Kill()
	}
	require.NoError(b, os.RemoveAll(original.directory))
	if !info.Complete || len(info.Groups) != groupCount {
		b.Fatalf("the backup has %d groups, expected all %d", len(info.Groups), groupCount)
	}
	for _, group := range info.Groups {
		if group.Index < committed[group.ID] || group.Stale {
			b.Errorf("the backup has %+v, expected it to cover index %d", group, committed[group.ID])
		}
	}
	restored := newCluster(b, "restored", binary)
	restored.restoreHosts(path)
	require.WaitUntil(b, time.Minute, "every group is managed", func() bool {
		status, err := getJSON[termraft.PlacementStatus](restored.addresses[0], "/admin/api/placement")
		return err == nil && status.ManagedGroupCount == groupCount
	})
}
