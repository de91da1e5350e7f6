package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestBatchOmitsFailedLargeAndTruncatedAnswers(t *testing.T) {
	var output bytes.Buffer
	err := AnswerBatch(Request{Groups: []wire.GroupID{1, 2, 3, 4}}, func(request Request, answer io.Writer) error {
		_, err := answer.Write(make([]byte, MaxBatchedBytes))
		switch request.Group {
		case 2:
			err = errors.New("the snapshot has failed")
		case 3:
			_, err = answer.Write([]byte{0})
		}
		return err
	}, &output)
	if err != nil {
		t.Fatal(err)
	}
	for size, expected := range map[int][]wire.GroupID{output.Len(): {1, 4}, output.Len() - 1: {1}, 1: nil} {
		var ids []wire.GroupID
		err = readBatch(bytes.NewReader(output.Bytes()[:size]), func(id wire.GroupID, _ []byte) { ids = append(ids, id) })
		if !slices.Equal(ids, expected) || (err == nil) != (size == output.Len()) {
			t.Errorf("%d bytes give the groups %v and the error %v, expected the groups %v", size, ids, err, expected)
		}
	}
}

// probedCluster answers the batches of probes with lineage 7. Host 1 is down.
type probedCluster struct {
	unreadableCluster
	requests chan wire.HostID
}

func (c probedCluster) OpenAnswer(_ context.Context, host wire.HostID, batch Request) io.ReadCloser {
	c.requests <- host
	if host == 1 {
		return io.NopCloser(iotest.ErrReader(errors.New("the host is down")))
	}
	var output bytes.Buffer
	_ = AnswerBatch(batch, func(_ Request, answer io.Writer) error { // a Buffer does not fail
		return json.NewEncoder(answer).Encode(ReplicaState{Membership: &wire.Membership{Lineage: 7}})
	}, &output)
	return io.NopCloser(&output)
}

func TestProbesTakeOneRequestForEachHostAndRound(t *testing.T) {
	plan := make([]plannedGroup, maxBatchGroups)
	for i := range plan {
		plan[i].ID, plan[i].Hosts = wire.GroupID(i+1), []wire.HostID{1, 2}
	}
	plan[5].Predecessors.Lineages = []uint64{7}
	cluster := probedCluster{requests: make(chan wire.HostID, len(plan))}
	g := newGatherer(Config{Cluster: cluster, ElectionTimeout: time.Hour})
	g.probeInBatches(t.Context(), plan)
	groupCounts := map[wire.HostID]int{}
	for i := range plan {
		groupCounts[plan[i].source.host]++
	}
	if !maps.Equal(groupCounts, map[wire.HostID]int{0: 1, 2: len(plan) - 1}) || plan[5].source.host != 0 {
		t.Errorf("the sources have %v groups, expected all on host 2, except for the replica of a destroyed group", groupCounts)
	}
	if len(cluster.requests) != 3 {
		t.Errorf("the probes took %d requests, expected 3", len(cluster.requests))
	}
}

// delayedCluster answers each batch after delay, without any group.
type delayedCluster struct {
	unreadableCluster
	delay time.Duration
}

func (c delayedCluster) OpenAnswer(context.Context, wire.HostID, Request) io.ReadCloser {
	time.Sleep(c.delay)
	return io.NopCloser(new(bytes.Buffer))
}

func TestBatchWaitsForEarlierAnswersUpToATimeout(t *testing.T) {
	for _, test := range []struct {
		groupsPerHost           int
		delay, expectedDuration time.Duration
	}{
		{1, time.Millisecond, time.Millisecond},
		{maxPendingGroups / 2, time.Millisecond, 2 * time.Millisecond},
		{maxBatchGroups, time.Millisecond, 4 * time.Millisecond},
		{maxBatchGroups, time.Minute, time.Minute + 3*pendingTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			groups := slices.Repeat([]*plannedGroup{{}}, test.groupsPerHost)
			g, startedAt := newGatherer(Config{Cluster: delayedCluster{delay: test.delay}}), time.Now()
			g.askInBatches(t.Context(), Request{}, map[wire.HostID][]*plannedGroup{1: groups, 2: groups, 3: groups, 4: groups}, nil)
			if time.Since(startedAt) != test.expectedDuration {
				t.Errorf("%+v: four batches have taken %v of virtual time", test, time.Since(startedAt))
			}
		})
	}
}
