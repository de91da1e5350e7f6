// Command queue is a task queue whose groups the cluster places. It keeps its state in Pebble, and serves the clients
// of package remote. docs/managed-service.md explains it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/remote"
)

// Host N listens on the base port plus N plus each of these offsets.
const (
	peerOffset   = 0
	clientOffset = 10
	adminOffset  = 20
)

const shutdownTimeout = 5 * time.Second

var (
	hostID   = flag.Int("id", 0, "run the host with this id, from 1 to 9; without it, send the arguments as a request")
	groupID  = flag.Uint64("group", 1, "the group that gets the request")
	basePort = flag.Int("port", 7900, "host N has the peer port PORT+N, the client port PORT+10+N and the admin port PORT+20+N")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if *hostID == 0 {
		err = sendRequest(ctx, flag.Args())
	} else {
		err = runHost(ctx, *hostID)
	}
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func formatAddress(offset, id int) string { return fmt.Sprint("127.0.0.1:", *basePort+offset+id) }

func sendRequest(ctx context.Context, words []string) error {
	client, err := remote.NewClient(remote.ClientConfig{
		Seeds: []string{formatAddress(clientOffset, 1), formatAddress(clientOffset, 2)},
	})
	if err != nil {
		return err
	}
	request := remote.Request{Group: termraft.GroupID(*groupID), Data: []byte(strings.Join(words, " "))}
	if len(words) > 0 && words[0] == "get" {
		request.Operation = remote.OperationRead
	}
	response := client.Do(ctx, request)
	fmt.Printf("%s\n", response.Value.Data)
	return errors.Join(response.Err, client.Close())
}

// runHost serves until ctx is done. After an error it closes nothing, because the process exits, which is safe.
func runHost(ctx context.Context, id int) error {
	database, err := pebblestore.Open(fmt.Sprint("queue-data/database-", id), pebblestore.Options{Apply: applyCommand})
	if err != nil {
		return err
	}
	host, err := termraft.Open(termraft.Config{
		ClusterID: "queue", HostID: termraft.HostID(id), DataDir: fmt.Sprint("queue-data/host-", id),
		ListenAddr: formatAddress(peerOffset, id),
		Peers: map[termraft.HostID]string{
			1: formatAddress(peerOffset, 1), 2: formatAddress(peerOffset, 2), 3: formatAddress(peerOffset, 3),
		},
		Metadata: map[string]string{
			remote.AddressKey:    formatAddress(clientOffset, id),
			admin.URLMetadataKey: "http://" + formatAddress(adminOffset, id) + "/admin/",
		},
		OnUnknownGroup: func(group termraft.GroupID) (termraft.GroupConfig, bool) {
			state := queue{database.NewStore(group)}
			config := state.NewGroupConfig() // sets ID, and OnDeleted to delete the group's keys
			config.StateMachine = state
			config.Jobs = []termraft.Job{{Name: "finish-tasks", Run: state.finishTasks}}
			return config, true
		},
	})
	if err != nil {
		return err
	}
	if err := serveClients(ctx, host, id); err != nil {
		return err
	}
	if err := host.Close(); err != nil {
		return err
	}
	return database.Close()
}

func serveClients(ctx context.Context, host *termraft.Host, id int) error {
	listener, err := net.Listen("tcp", formatAddress(clientOffset, id))
	if err != nil {
		return err
	}
	adminListener, err := net.Listen("tcp", formatAddress(adminOffset, id))
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	server := remote.NewServer(host, remote.ServerOptions{})
	handler := http.StripPrefix("/admin", admin.NewHandler(host, admin.Options{}))
	serveErrors := make(chan error, 2)
	go func() { serveErrors <- server.Serve(listener) }()
	go func() { serveErrors <- http.Serve(remote.LimitHTTPListener(adminListener), handler) }()
	select {
	case err := <-serveErrors:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownCtx); err != nil {
		log.Print("closed the remaining client connections: ", err)
	}
	return nil
}
