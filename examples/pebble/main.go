// Command pebble is one host of a replicated map that keeps its state in a Pebble database. Run it three times, with
// -id 1, 2 and 3. For a new cluster, pass -init to one of them.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/remote"
)

var (
	hostID        = flag.Uint64("id", 1, "host id: its position in -peers, from 1")
	isNew         = flag.Bool("init", false, "initialize a new cluster; pass it to one host, on its first run only")
	peerList      = flag.String("peers", "127.0.0.1:7511,127.0.0.1:7512,127.0.0.1:7513", "addresses of all hosts")
	httpAddress   = flag.String("http", "", "address of the HTTP API (default 127.0.0.1:7610 plus -id)")
	dataDirectory = flag.String("data", "pebble-data", "parent of the data directory and the database")
)

// groupCount must not change, because it assigns the keys to groups.
const groupCount = 30

const maxValueBytes = 1 << 20

func main() {
	flag.Parse()
	if err := runHost(func(*node, *http.ServeMux) {}); err != nil {
		log.Fatal(err)
	}
}

// runHost serves until a signal arrives. The benchmarks add their load generator through addHandlers.
func runHost(addHandlers func(*node, *http.ServeMux)) (err error) {
	peers := map[termraft.HostID]string{}
	for index, address := range strings.Split(*peerList, ",") {
		peers[termraft.HostID(index+1)] = address
	}
	n, err := startNode(termraft.Config{
		ClusterID: "pebble", HostID: termraft.HostID(*hostID), Peers: peers,
		DataDir: fmt.Sprint(*dataDirectory, "/host-", *hostID),
	}, pebblevfs.Default, groupCount)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if *isNew {
		if err := n.host.InitCluster(ctx); err != nil { // waits for the other hosts
			return err
		}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /keys/{key}", n.serveRead)
	mux.HandleFunc("PUT /keys/{key}", n.newWriteHandler(operationSet))
	mux.HandleFunc("POST /keys/{key}", n.newWriteHandler(operationAppend))
	mux.Handle("/admin/", http.StripPrefix("/admin", admin.NewHandler(n.host, admin.Options{})))
	addHandlers(n, mux)
	listener, err := net.Listen("tcp", cmp.Or(*httpAddress, fmt.Sprint("127.0.0.1:", 7610+*hostID)))
	if err != nil {
		return err
	}
	serveErr := make(chan error, 1)
	go func() { serveErr <- http.Serve(remote.LimitHTTPListener(listener), access.Protect(mux)) }()
	select {
	case err := <-serveErr:
		return err
	case <-ctx.Done():
		return nil
	}
}

func (n *node) newWriteHandler(operation byte) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		value, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxValueBytes))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		key := request.PathValue("key")
		result, err := n.getShard(key).group.Propose(request.Context(), encodeCommand(operation, key, value))
		switch result.Outcome {
		case termraft.Committed:
			_, _ = fmt.Fprintln(writer, "committed at index", result.Index)
		case termraft.NotLeader: // never appended: safe to retry
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		case termraft.Unknown: // may still commit
			http.Error(writer, err.Error(), http.StatusGatewayTimeout)
		}
	}
}

func (n *node) serveRead(writer http.ResponseWriter, request *http.Request) {
	switch value, err := n.readValue(request.Context(), request.PathValue("key")); {
	case errors.Is(err, pebblestore.ErrNotFound):
		http.NotFound(writer, request)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(value)
	}
}
