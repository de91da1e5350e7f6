//go:build linux

package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

var (
	groupMiB = flag.Int("group-mib", 256, "size of each group's state")

	hostID        = flag.Uint64("host-process", 0, "run the host with this id, instead of the benchmark")
	clusterID     = flag.String("cluster-id", "", "with -host-process")
	peerList      = flag.String("peers", "", "with -host-process")
	httpAddress   = flag.String("http", "", "with -host-process")
	dataDirectory = flag.String("data", "", "with -host-process")
)

func TestMain(m *testing.M) {
	if flag.Parse(); *hostID == 0 {
		m.Run()
	} else {
		log.Fatal(runHost())
	}
}

// generatedState stands for a database of -group-mib. It stores only its index, and generates the rest from the group's
// id. Restore compares every byte.
type generatedState struct {
	group              termraft.GroupID
	appliedIndex       atomic.Uint64
	label              string
	nextTag, storedTag string
}

func (s *generatedState) Apply(entry termraft.Entry) any {
	s.appliedIndex.Store(entry.Index)
	s.storedTag = s.nextTag
	return nil
}

func (s *generatedState) LoadAppliedIndex() (uint64, error) { return s.appliedIndex.Load(), nil }
func (s *generatedState) SyncState() (uint64, error)        { return s.appliedIndex.Load(), nil }
func (s *generatedState) SetHistoryTag(tag string)          { s.nextTag = tag }
func (s *generatedState) LoadHistoryTag() (string, error)   { return s.storedTag, nil }
func (s *generatedState) LoadLabel() (string, error)        { return s.label, nil }

func (s *generatedState) StoreLabel(label string) error {
	s.label = label
	return nil
}

func (s *generatedState) openContent() io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{byte(s.group)}), int64(*groupMiB)<<20)
}

func (s *generatedState) Snapshot() (io.WriterTo, error) {
	index := binary.LittleEndian.AppendUint64(nil, s.appliedIndex.Load())
	return io.MultiReader(bytes.NewReader(index), s.openContent()).(io.WriterTo), nil
}

func (s *generatedState) Restore(reader io.Reader) error {
	s.storedTag = s.nextTag
	var index uint64
	err := binary.Read(reader, binary.LittleEndian, &index)
	content := s.openContent()
	actual, expected := make([]byte, 1<<20), make([]byte, 1<<20)
	for i := 0; i < *groupMiB && err == nil; i++ {
		_, actualErr := io.ReadFull(reader, actual)
		_, expectedErr := io.ReadFull(content, expected)
		if err = errors.Join(actualErr, expectedErr); err == nil && !bytes.Equal(actual, expected) {
			err = fmt.Errorf("MiB %d of the state differs", i)
		}
	}
	s.appliedIndex.Store(index)
	return err
}

func runHost() error {
	peers := map[termraft.HostID]string{}
	for index, address := range strings.Split(*peerList, ",") {
		peers[termraft.HostID(index+1)] = address
	}
	host, err := termraft.Open(termraft.Config{
		ClusterID: *clusterID, HostID: termraft.HostID(*hostID), Peers: peers, DataDir: *dataDirectory,
		OnUnknownGroup: func(id termraft.GroupID) (termraft.GroupConfig, bool) {
			return termraft.GroupConfig{ID: id, StateMachine: &generatedState{group: id}}, true
		},
	})
	if err != nil {
		return err
	}
	go proposeToLedGroups(host)
	mux := http.NewServeMux()
	mux.Handle("/admin/", http.StripPrefix("/admin", admin.NewHandler(host, admin.Options{})))
	mux.HandleFunc("GET /indexes", func(writer http.ResponseWriter, _ *http.Request) {
		indexes := map[termraft.GroupID]uint64{}
		for _, group := range host.Groups() {
			indexes[group.ID()] = group.Status().AppliedIndex
		}
		_ = json.NewEncoder(writer).Encode(indexes) // the benchmark fails on a short answer
	})
	return http.ListenAndServe(*httpAddress, mux)
}

func proposeToLedGroups(host *termraft.Host) {
	for range time.Tick(10 * time.Millisecond) {
		for _, group := range host.Groups() {
			if group.Status().Role == termraft.Leader {
				_, _ = group.Propose(context.Background(), []byte("command")) // a move may end it
			}
		}
	}
}
