package termraft_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// The original keeps running, so its image announces another port.
func TestImageWithAnEphemeralPortDoesNotServeWithoutAdoption(t *testing.T) {
	startHost := func(disk vfs.FS, machine *commandList) (*termraft.Host, *termraft.Group) {
		host, err := termraft.Open(termraft.Config{
			ClusterID: "test", HostID: 1, DataDir: "/data", FS: disk, ListenAddr: "127.0.0.1:0", Logger: newMinimalConfig().Logger,
		})
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, host.Close()) })
		group, err := host.StartGroup(termraft.GroupConfig{ID: 1, InitialVoters: []hostID{1}, StateMachine: machine})
		requireNoError(t, err)
		return host, group
	}
	disk := vfs.NewMemory()
	original, group := startHost(disk, newCommandList())
	requireNoError(t, original.InitCluster(newTimeout(t, time.Minute)))
	requireNoError(t, original.WaitReady(newTimeout(t, time.Minute)))
	imageDisk, imageMachine := disk.Clone(), newCommandList()
	_, err := group.Propose(newTimeout(t, time.Minute), []byte("committed"))
	requireNoError(t, err)

	image, imageGroup := startHost(imageDisk, imageMachine)
	if image.WaitReady(newTimeout(t, 20*time.Second)) != nil {
		expectMessage(t, image.GetCatalogStatus().Err, "termraft adopt")
		return
	}
	err = imageGroup.ReadBarrier(newTimeout(t, time.Minute))
	if commands := imageMachine.getCommands(); err == nil && !slices.Contains(commands, "committed") {
		t.Fatalf("the image serves a stale read: it has the commands %q, expected %q", commands, "committed")
	}
	t.Fatalf("the image is ready without an adoption; ReadBarrier returned %v", err)
}
