package admin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A survey dials every host. Its result is reused for reusePeriod for each full hostsPerReusePeriod hosts, so that the
// dials per second do not grow with the cluster. reusePeriod is the page's refresh interval.
const (
	reusePeriod         = 5 * time.Second
	hostsPerReusePeriod = 100
)

// modelLoader runs one survey at a time, so the cluster's work does not grow with the number of viewers.
type modelLoader struct {
	mutex  sync.Mutex
	latest *modelLoad
}

type modelLoad struct {
	hasBegun atomic.Bool
	// isReusable is guarded by modelLoader.mutex. It is false while the survey runs.
	isReusable bool
	// isOutdated, under the same mutex, says that a change has ended since the survey was requested.
	isOutdated bool
	done       chan struct{}
	model      *clusterModel
	err        error
}

// loadModel returns the result of a survey that has begun after the call, or a reusable one.
func (l *modelLoader) loadModel(survey func() (*clusterModel, error)) (*clusterModel, error) {
	l.mutex.Lock()
	previous := l.latest
	if previous != nil && (!previous.hasBegun.Load() || previous.isReusable && !previous.isOutdated) {
		l.mutex.Unlock()
		<-previous.done
		return previous.model, previous.err
	}
	load := &modelLoad{done: make(chan struct{})}
	l.latest = load
	l.mutex.Unlock()
	defer l.finishLoad(load)
	if previous != nil {
		<-previous.done
	}
	load.hasBegun.Store(true)
	load.model, load.err = survey()
	return load.model, load.err
}

func (l *modelLoader) finishLoad(load *modelLoad) {
	if load.model == nil || load.model.summary.HostCount < hostsPerReusePeriod {
		l.releaseLoad(load)
	} else {
		l.mutex.Lock()
		load.isReusable = true
		l.mutex.Unlock()
		periodCount := load.model.summary.HostCount / hostsPerReusePeriod
		time.AfterFunc(time.Duration(periodCount)*reusePeriod, func() { l.releaseLoad(load) })
	}
	close(load.done)
}

// releaseLoad frees the model, which is large.
func (l *modelLoader) releaseLoad(load *modelLoad) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.latest == load {
		l.latest = nil
	}
}

// expireModel makes the next request see the effect of a change.
func (l *modelLoader) expireModel() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.latest != nil {
		l.latest.isOutdated = true
	}
}

func (h *handler) loadModel(ctx context.Context) (*clusterModel, error) {
	// Other requests may wait for the survey, and each of its steps has a timeout.
	return h.models.loadModel(func() (*clusterModel, error) { return surveyCluster(context.WithoutCancel(ctx), h.host) })
}

func surveyCluster(ctx context.Context, host *termraft.Host) (*clusterModel, error) {
	var local *Status
	var rows []*groupRow
	var inspection sync.WaitGroup
	inspection.Go(func() { local, rows = inspectHost(ctx, host) })
	survey, err := host.SurveyCluster(ctx)
	inspection.Wait()
	if err != nil {
		return nil, err
	}
	return buildClusterModel(&survey, local, rows), nil
}
