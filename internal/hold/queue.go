package hold

import "time"

const (
	// maxQueueSample keeps one stall from counting as a lasting queue.
	maxQueueSample = MaxCongestedInterval
	// The time constants, in calls of Record, of the queue delay and of a rise of the least round trip.
	queueSmoothing, floorSmoothing = 8, 128
	// maxFloorMultiple bounds the queue delay by a multiple of the least round trip. That includes the work for two
	// packets, so a longer queue is not one of packets, and fewer of them would not shorten it.
	maxFloorMultiple = 8
)

// QueueMeter measures how long the packets of a connection wait, in the network or for a core at either end. The zero
// value is ready for use.
type QueueMeter struct{ floor, delay time.Duration }

// Record adds the least and the mean round trip of one period.
func (m *QueueMeter) Record(least, mean time.Duration) {
	if m.floor == 0 || least < m.floor {
		m.floor = least
	}
	m.floor += min(least-m.floor, maxQueueSample) / floorSmoothing
	m.delay += (min(mean-m.floor, maxQueueSample) - m.delay) / queueSmoothing
}

// GetDelay returns the recent mean time by which a round trip exceeds the least.
func (m *QueueMeter) GetDelay() time.Duration { return min(m.delay, maxFloorMultiple*m.floor) }

// GetLeastRoundTrip returns the round trip without any queue. It follows a longer route only over many periods.
func (m *QueueMeter) GetLeastRoundTrip() time.Duration { return m.floor }

// IsCongested reports whether queueDelay shows that packets are expensive, even if it lengthens no interval yet.
func IsCongested(queueDelay time.Duration) bool { return queueDelay > usualQueueDelay/2 }
