// Command keyvalue is one host of a replicated map with an HTTP API. Run it three times, with -id 1, 2 and 3.
// For a new cluster, pass -init to one of them.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"syscall"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/remote"
)

func main() {
	id := flag.Uint64("id", 1, "host id: 1, 2 or 3")
	isNew := flag.Bool("init", false, "initialize a new cluster; pass it to one host, on its first run only")
	flag.Parse()
	if err := runHost(termraft.HostID(*id), *isNew); err != nil {
		log.Fatal(err)
	}
}

func runHost(id termraft.HostID, isNew bool) (err error) {
	host, err := termraft.Open(termraft.Config{
		ClusterID: "keyvalue", HostID: id, DataDir: fmt.Sprint("keyvalue-data/host-", id),
		Peers: map[termraft.HostID]string{1: "127.0.0.1:7501", 2: "127.0.0.1:7502", 3: "127.0.0.1:7503"},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, host.Close()) }()

	state := newStore()
	group, err := host.StartGroup(termraft.GroupConfig{
		ID: 1, InitialVoters: []termraft.HostID{1, 2, 3}, StateMachine: state,
	})
	if err != nil {
		return err
	}
	if isNew {
		if err := host.InitCluster(context.Background()); err != nil { // waits for the other two hosts
			return err
		}
	}

	mux := newMux(group, state)
	mux.Handle("/admin/", http.StripPrefix("/admin", admin.NewHandler(host, admin.Options{})))
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", 7600+id))
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	serveErr := make(chan error, 1)
	// The limit keeps clients from taking the file descriptors that the log needs.
	go func() { serveErr <- http.Serve(remote.LimitHTTPListener(listener), access.Protect(mux)) }()
	select {
	case err := <-serveErr:
		return err
	case <-ctx.Done():
		return nil
	}
}

const maxValueBytes = 1 << 20

// newMux serves the keys. It escapes them, so that no stored key contains the separator of a command.
func newMux(group *termraft.Group, state *store) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /keys/{key}", func(writer http.ResponseWriter, request *http.Request) {
		value, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxValueBytes))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		command := fmt.Appendf(nil, "%s=%s", url.QueryEscape(request.PathValue("key")), value)
		switch result, err := group.Propose(request.Context(), command); result.Outcome {
		case termraft.Committed:
			_, _ = fmt.Fprintln(writer, "committed at index", result.Index)
		case termraft.NotLeader: // never appended: safe to retry, here or on another host
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		case termraft.Unknown: // may still commit
			http.Error(writer, err.Error(), http.StatusGatewayTimeout)
		}
	})
	mux.HandleFunc("GET /keys/{key}", func(writer http.ResponseWriter, request *http.Request) {
		if err := group.ReadBarrier(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		value, found := state.getValue(url.QueryEscape(request.PathValue("key")))
		if !found {
			http.NotFound(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = io.WriteString(writer, value)
	})
	return mux
}
