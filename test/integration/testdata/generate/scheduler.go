package main

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

const schedulerGroupCount = 3

func findFreeAddresses() map[termraft.HostID]string {
	addresses := map[termraft.HostID]string{}
	for _, id := range hostIDs {
		listener := listenOnLoopback()
		defer listener.Close()
		addresses[id] = listener.Addr().String()
	}
	return addresses
}

// runSchedulerCluster submits tasks to three processes, takes a backup, and sends them SIGKILL under that load. A
// task's spec is its id, repeated 64 times.
func runSchedulerCluster(binary, root string, m *manifest) {
	ctx, killHosts := context.WithTimeout(context.Background(), time.Minute)
	defer killHosts()
	peerAddresses := findFreeAddresses()
	m.Peers = peerAddresses
	httpAddresses := findFreeAddresses()
	clientAddresses := findFreeAddresses()
	peers := fmt.Sprintf("1=%s,2=%s,3=%s", peerAddresses[1], peerAddresses[2], peerAddresses[3])
	var starting, running sync.WaitGroup
	for _, id := range hostIDs {
		command := exec.CommandContext(ctx, binary, "serve", "--id", fmt.Sprint(id), "--cluster-id", clusterID,
			"--peers", peers, "--data-dir", getDataDir(root, id), "--groups", fmt.Sprint(schedulerGroupCount),
			"--http-address", httpAddresses[id], "--client-address", clientAddresses[id])
		output := bufio.NewReader(requireValue(command.StdoutPipe()))
		requireNoError(command.Start())
		starting.Go(func() { requireValue(output.ReadString('\n')) })
		running.Go(func() { fmt.Println("host", id, "ended:", command.Wait()) })
	}
	for exec.CommandContext(ctx, binary, "init", "--address", httpAddresses[1]).Run() != nil {
		requireNoError(ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	starting.Wait()

	client := requireValue(scheduler.NewClient(scheduler.ClientConfig{Addresses: clientAddresses}))
	defer client.Close()
	var mutex sync.Mutex
	for id := termraft.GroupID(1); id <= schedulerGroupCount; id++ {
		group := &groupManifest{Voters: hostIDs}
		m.Groups[id] = group
		requireNoError(client.RegisterWorker(ctx, id, "worker", 8))
		for submitter := range 4 {
			running.Go(func() {
				for sequence := 0; ctx.Err() == nil; sequence++ {
					task := fmt.Sprintf("task-%d-%d", submitter, sequence)
					if client.SubmitTask(ctx, id, task, []byte(strings.Repeat(task, 64))) == nil {
						mutex.Lock()
						group.Writes = append(group.Writes, task)
						if len(group.Writes) == 300 {
							killHosts()
						}
						mutex.Unlock()
					}
					if sequence < 50 { // keeps the sample small until the hosts have taken snapshots
						time.Sleep(100 * time.Millisecond)
					}
				}
			})
		}
	}
	time.Sleep(time.Second)
	mutex.Lock()
	for _, group := range m.Groups {
		group.BackupWriteCount = len(group.Writes)
	}
	mutex.Unlock()
	backupPath := filepath.Join(root, "backup")
	requireNoError(exec.CommandContext(ctx, binary, "backup", backupPath, "--address", httpAddresses[2]).Run())
	running.Wait()
}
