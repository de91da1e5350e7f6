package backup

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/internal/yield"
)

// A batch is one Request for many groups of a host. Its answer has, for each group that succeeded in time, the id, the size
// and the bytes of that group's own answer. A batch is only a fast path: the gatherer asks for any other group by itself.

const (
	// MaxBatchedBytes bounds the answer for one group of a batch.
	MaxBatchedBytes = 32 << 10
	// BatchTimeouts is the time, in election timeouts, after which a host omits the unfinished groups of a batch.
	BatchTimeouts = 2
	// maxBatchGroups bounds a batch, and the copies that the gatherer fetches ahead to twice as many.
	maxBatchGroups = 1024
	// maxActiveBatchGroups bounds the groups of one batch that a host works on at once.
	maxActiveBatchGroups = 256
	// maxOpenBatches bounds the requests of one call of askInBatches that are in progress.
	maxOpenBatches = 64
	// The next batch is sent once the unanswered ones have at most maxPendingGroups with it, so that the sources' work and
	// answers do not come in bursts. A batch counts for at most pendingTimeout, since a distant or silent host causes none.
	maxPendingGroups = 128
	pendingTimeout   = 10 * time.Millisecond
	// probeRounds is the number of hosts of a group that get it in a batch of probes.
	probeRounds = 2
)

var errNotSmall = errors.New("the answer exceeds MaxBatchedBytes")

// limitedBuffer holds at most MaxBatchedBytes.
type limitedBuffer struct{ data []byte }

// Write implements io.Writer.
func (b *limitedBuffer) Write(data []byte) (int, error) {
	if len(b.data)+len(data) > MaxBatchedBytes {
		return 0, errNotSmall
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

// AnswerBatch writes the answer to batch, from those of answerGroup. Only a failure of output is an error.
func AnswerBatch(batch Request, answerGroup func(Request, io.Writer) error, output io.Writer) error {
	// output may block, so it gets nothing while the groups use up their time.
	answers := make([]limitedBuffer, min(len(batch.Groups), maxBatchGroups))
	var workers errgroup.Group
	workers.SetLimit(maxActiveBatchGroups)
	var pacer yield.Pacer
	for i := range answers {
		pacer.YieldIfDue()
		request := batch
		request.Group, request.Groups = batch.Groups[i], nil
		workers.Go(func() error {
			if answerGroup(request, &answers[i]) != nil {
				answers[i].data = nil
			}
			return nil
		})
	}
	err := workers.Wait()
	for i := 0; i < len(answers) && err == nil; i++ {
		if answers[i].data != nil {
			_, err = output.Write(wire.AppendBytes(wire.AppendUvarint(nil, batch.Groups[i]), answers[i].data))
		}
	}
	return err
}

// readBatch passes each complete answer of input to handleAnswer.
func readBatch(input io.Reader, handleAnswer func(wire.GroupID, []byte)) error {
	for reader := bufio.NewReader(input); ; {
		id, err := binary.ReadUvarint(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		size, sizeErr := binary.ReadUvarint(reader)
		if err = errors.Join(err, sizeErr); err != nil || size > MaxBatchedBytes {
			return errors.Join(err, errNotSmall)
		}
		answer := make([]byte, size)
		if _, err = io.ReadFull(reader, answer); err != nil {
			return err
		}
		handleAnswer(wire.GroupID(id), answer)
	}
}

// usesBatches reports whether every host can answer a batch, and whether a backup of groupCount groups gains from them. With
// AllowStale, the choice of a source compares the answers of several hosts.
func (g *Gatherer) usesBatches(groupCount int) bool {
	return g.config.Header.IsProtocol6Finalized && !g.config.AllowStale && groupCount > maxProbedGroups
}

// askInBatches sends request to each host, for its groups, which ascend.
func (g *Gatherer) askInBatches(
	ctx context.Context, request Request, groupsByHost map[wire.HostID][]*plannedGroup,
	handleAnswer func(wire.HostID, *plannedGroup, []byte),
) {
	var hosts errgroup.Group
	hosts.SetLimit(maxOpenBatches)
	for _, host := range slices.Sorted(maps.Keys(groupsByHost)) {
		hosts.Go(func() error {
			for batch := range slices.Chunk(groupsByHost[host], maxBatchGroups) {
				if !g.hasFailedBatch(host) {
					g.askBatch(ctx, host, request, batch, handleAnswer)
				}
			}
			return nil
		})
	}
	_ = hosts.Wait() // no function fails
}

func (g *Gatherer) askBatch(
	ctx context.Context, host wire.HostID, request Request, batch []*plannedGroup, handleAnswer func(wire.HostID, *plannedGroup, []byte),
) {
	weight := int64(min(len(batch), maxPendingGroups))
	if g.pendingGroups.Acquire(ctx, weight) != nil {
		return // ctx is done, so the requests for single groups fail too
	}
	releaseGroups := sync.OnceFunc(func() { g.pendingGroups.Release(weight) })
	defer releaseGroups()
	defer time.AfterFunc(pendingTimeout, releaseGroups).Stop()
	for _, group := range batch {
		request.Groups = append(request.Groups, group.ID)
	}
	if request.IsProbe { // another host may serve these groups, so a silent one gets less time than its stream allows
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*BatchTimeouts*g.config.ElectionTimeout)
		defer cancel()
	}
	input, answers, answerCount := g.config.Cluster.OpenAnswer(ctx, host, request), make([][]byte, len(batch)), 0
	err := readBatch(input, func(id wire.GroupID, answer []byte) {
		if i, isRequested := slices.BinarySearch(request.Groups, id); isRequested {
			answers[i] = answer
			answerCount++
		}
	})
	// A host whose snapshots block would delay each further batch by BatchTimeouts.
	if errors.Join(err, input.Close()) != nil || answerCount == 0 && !request.IsProbe {
		g.failedBatchHosts.Store(host, true)
	}
	g.decodeMutex.Lock()
	defer g.decodeMutex.Unlock()
	var pacer yield.Pacer
	for i, answer := range answers {
		if answer != nil {
			pacer.YieldIfDue()
			handleAnswer(host, batch[i], answer)
		}
	}
}

func (g *Gatherer) hasFailedBatch(host wire.HostID) bool {
	_, hasFailed := g.failedBatchHosts.Load(host)
	return hasFailed
}

// probeInBatches finds the source of each group that serves on one of the hosts that it asks. Like findSource, it prefers
// this host.
func (g *Gatherer) probeInBatches(ctx context.Context, plan []plannedGroup) {
	for round := range probeRounds {
		groupsByHost := map[wire.HostID][]*plannedGroup{}
		for i := range plan {
			if group := &plan[i]; group.source.host == 0 && round < len(group.Hosts) {
				first := slices.Index(group.Hosts, g.config.Header.Host)
				if first < 0 {
					first = i
				}
				host := group.Hosts[(first+round)%len(group.Hosts)]
				groupsByHost[host] = append(groupsByHost[host], group)
			}
		}
		g.askInBatches(ctx, Request{IsProbe: true}, groupsByHost, func(host wire.HostID, group *plannedGroup, answer []byte) {
			result := probeResult{host: host}
			if json.Unmarshal(answer, &result.ReplicaState) == nil && result.checkMembership(&group.Group) == nil && result.isServing() {
				group.source, group.isSmall = source{host: host, scope: storage.ScopeSnapshot}, result.IsSmall
			}
		})
	}
}

// fetchSmallGroups begins to fetch the copies of the small groups among groups. Those must not be used before the result is done.
func (g *Gatherer) fetchSmallGroups(ctx context.Context, groups []plannedGroup) *sync.WaitGroup {
	groupsByHost := map[wire.HostID][]*plannedGroup{}
	for i := range groups {
		if group := &groups[i]; group.isSmall {
			groupsByHost[group.source.host] = append(groupsByHost[group.source.host], group)
		}
	}
	fetch := new(sync.WaitGroup)
	fetch.Go(func() {
		request := Request{Scope: storage.ScopeSnapshot}
		g.askInBatches(ctx, request, groupsByHost, func(_ wire.HostID, group *plannedGroup, answer []byte) {
			group.answer, group.isFetched = io.NopCloser(bytes.NewReader(answer)), true
		})
	})
	return fetch
}
