// Command push sends assignments to workers through watches. This file holds all of its generic code.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

func main() {
	id := flag.Int("id", 0, "run host 1, 2 or 3; without it, the arguments are `work WORKER` or `assign WORKER/TASK=SPEC`")
	isNew := flag.Bool("init", false, "initialize a new cluster; pass it to one host, on its first run only")
	port := flag.Int("port", 7800, "host N has the peer port PORT+N, the client port PORT+10+N and the HTTP port PORT+20+N")
	flag.Parse()
	getAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", *port+offset) }
	if *id == 0 {
		client := requireValue(remote.NewClient(remote.ClientConfig{Seeds: []string{getAddress(11), getAddress(12)}}))
		requireValue(0, runCommand(context.Background(), client, flag.Arg(0), flag.Arg(1)))
		return
	}
	listener := requireValue(net.Listen("tcp", getAddress(10+*id)))
	host := requireValue(termraft.Open(termraft.Config{
		ClusterID: "push", HostID: termraft.HostID(*id), DataDir: fmt.Sprint("push-data/host-", *id),
		Peers:    map[termraft.HostID]string{1: getAddress(1), 2: getAddress(2), 3: getAddress(3)},
		Metadata: map[string]string{remote.AddressKey: listener.Addr().String()},
	}))
	requireValue(host.StartGroup(termraft.GroupConfig{ID: 1, InitialVoters: []termraft.HostID{1, 2, 3}, StateMachine: assignments{}}))
	if *isNew {
		requireValue(0, host.InitCluster(context.Background())) // waits for the other two hosts
	}
	server := remote.NewServer(host, remote.ServerOptions{})
	go func() { log.Fatal(server.ServeHTTPClients(requireValue(net.Listen("tcp", getAddress(20+*id))))) }()
	log.Fatal(server.Serve(listener))
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
