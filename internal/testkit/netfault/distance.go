package netfault

import (
	"net"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/arrival"
	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

// maxSegmentsInFlight bounds the queue of a Distance. Further segments use the runtime's timers.
const maxSegmentsInFlight = 1 << 14

// Distance is a constant delay that the connections of a process share. One precise timer releases their segments: an
// idle process rounds the runtime's timers up to whole milliseconds, which is as much as the delay between two zones.
type Distance struct {
	delay    time.Duration
	inFlight chan release

	mutex    sync.Mutex
	isClosed bool
	lateness histogram.Histogram
}

// release asks for signal to be closed at dueAt.
type release struct {
	dueAt  time.Time
	signal chan struct{}
}

// NewDistance returns a distance with the given one-way delay. The caller must close it.
func NewDistance(delay time.Duration) (*Distance, error) {
	timer, err := arrival.NewTimer()
	if err != nil {
		return nil, err
	}
	d := &Distance{delay: delay, inFlight: make(chan release, maxSegmentsInFlight)}
	go func() {
		defer timer.Close()
		for next := range d.inFlight {
			if time.Until(next.dueAt) > 0 {
				_ = timer.SleepUntil(next.dueAt) // waitForDelivery sleeps for any remainder
			}
			close(next.signal)
		}
	}()
	return d, nil
}

// DelayWrites returns socket with its outbound data, and its close, delayed.
func (d *Distance) DelayWrites(socket net.Conn) net.Conn {
	delayed := newConnection(socket, func() time.Duration { return d.delay }, func() time.Duration { return 0 })
	delayed.distance = d
	return delayed
}

// TakeLateness returns the times by which the segments since the previous call were sent later than the delay says.
func (d *Distance) TakeLateness() (lateness histogram.Histogram) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	lateness, d.lateness = d.lateness, lateness
	return lateness
}

// Close releases the timer. The connections continue with the runtime's timers.
func (d *Distance) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	close(d.inFlight)
}

// scheduleRelease returns a channel that is closed at dueAt. It returns nil if d is nil, closed or full.
func (d *Distance) scheduleRelease(dueAt time.Time) <-chan struct{} {
	if d == nil {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed || len(d.inFlight) == cap(d.inFlight) {
		return nil
	}
	signal := make(chan struct{})
	d.inFlight <- release{dueAt, signal}
	return signal
}

// waitForDelivery blocks until s is due. d may be nil.
func (d *Distance) waitForDelivery(s segment) {
	if s.released != nil {
		<-s.released
	}
	time.Sleep(time.Until(s.deliveryAt))
	if d != nil {
		lateness := time.Since(s.deliveryAt)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.lateness.AddRequest(lateness, true)
	}
}
