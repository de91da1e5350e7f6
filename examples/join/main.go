// Command join is a counter whose hosts join one at a time, as in most programs on hashicorp/raft or etcd/raft. Start
// the first with -init, and each other one with -join and the HTTP address of any member.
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
	"strconv"
	"strings"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/remote"
)

var (
	hostID      = flag.Uint64("id", 1, "host id, which no other host has had")
	peerAddress = flag.String("peer", "127.0.0.1:7801", "address of the peer port")
	httpAddress = flag.String("http", "127.0.0.1:7811", "address of the HTTP API")
	isNew       = flag.Bool("init", false, "initialize a new cluster; pass it to the first host, on its first run only")
	joinAddress = flag.String("join", "", "HTTP address of a member; pass it to a later host, on its first run")
)

type counter struct{ value int }

func (c *counter) Apply(termraft.Entry) any       { c.value++; return c.value }
func (c *counter) Snapshot() (io.WriterTo, error) { return strings.NewReader(fmt.Sprint(c.value)), nil }
func (c *counter) Restore(input io.Reader) error  { _, err := fmt.Fscan(input, &c.value); return err }

func main() {
	flag.Parse()
	log.Fatal(runHost(context.Background(), termraft.HostID(*hostID)))
}

func runHost(ctx context.Context, id termraft.HostID) error {
	host, err := termraft.Open(termraft.Config{
		ClusterID: "join", HostID: id, DataDir: fmt.Sprint("join-data/host-", id),
		Peers: map[termraft.HostID]string{id: *peerAddress}, // the host learns and stores the other addresses
	})
	if err != nil {
		return err
	}
	group, err := host.StartGroup(termraft.GroupConfig{ID: 1, StateMachine: &counter{}}) // no InitialVoters
	if err == nil && *isNew {
		err = createCluster(ctx, host)
	}
	if err == nil && *joinAddress != "" {
		err = joinGroup(ctx, group, id)
	}
	if err == nil {
		err = serveHTTP(access.Protect(newMux(host, group)))
	}
	return errors.Join(err, host.Close())
}

func serveHTTP(handler http.Handler) error {
	listener, err := net.Listen("tcp", *httpAddress)
	if err != nil {
		return err
	}
	return http.Serve(remote.LimitHTTPListener(listener), handler)
}

func newMux(host *termraft.Host, group *termraft.Group) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /increment", func(writer http.ResponseWriter, request *http.Request) {
		if result, err := group.Propose(request.Context(), nil); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else {
			_, _ = fmt.Fprintln(writer, result.Value)
		}
	})
	mux.HandleFunc("PUT /members/{id}", newMemberHandler(func(request *http.Request, id termraft.HostID) error {
		return addHost(request.Context(), host, group, id, request.FormValue("peer"))
	}))
	mux.HandleFunc("POST /failures/{id}", newMemberHandler(func(request *http.Request, id termraft.HostID) error {
		return handleHostFailure(request.Context(), group, id)
	}))
	return mux
}

func newMemberHandler(change func(*http.Request, termraft.HostID) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if id, err := strconv.ParseUint(request.PathValue("id"), 10, 64); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else if err := change(request, termraft.HostID(id)); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	}
}
