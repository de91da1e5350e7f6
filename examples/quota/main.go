// Command quota is a replicated service with remote clients. This file holds all of its generic code.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"strings"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

func main() {
	id := flag.Uint64("id", 0, "run host 1, 2 or 3; without it, send the arguments as a request")
	isNew := flag.Bool("init", false, "initialize a new cluster; pass it to one host, on its first run only")
	port := flag.Int("port", 7700, "host N has the peer port PORT+N and the client port PORT+10+N")
	flag.Parse()
	getAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", *port+offset) }
	if *id == 0 {
		client := requireValue(remote.NewClient(remote.ClientConfig{Seeds: []string{getAddress(11), getAddress(12)}}))
		send := client.Propose
		if flag.Arg(0) == "get" {
			send = client.Read
		}
		reply := requireValue(send(context.Background(), 1, []byte(strings.Join(flag.Args(), " "))))
		fmt.Printf("%s\n", reply.Value.Data)
		return
	}
	listener := requireValue(net.Listen("tcp", getAddress(10+int(*id))))
	host := requireValue(termraft.Open(termraft.Config{
		ClusterID: "quota", HostID: termraft.HostID(*id), DataDir: fmt.Sprint("quota-data/host-", *id),
		Peers:    map[termraft.HostID]string{1: getAddress(1), 2: getAddress(2), 3: getAddress(3)},
		Metadata: map[string]string{remote.AddressKey: listener.Addr().String()},
	}))
	requireValue(host.StartGroup(termraft.GroupConfig{
		ID: 1, InitialVoters: []termraft.HostID{1, 2, 3}, StateMachine: newQuotas(),
	}))
	if *isNew {
		if err := host.InitCluster(context.Background()); err != nil { // waits for the other two hosts
			log.Fatal(err)
		}
	}
	log.Fatal(remote.NewServer(host, remote.ServerOptions{}).Serve(listener))
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
