package hold

import (
	"testing"
	"time"
)

const millisecond = time.Millisecond

func TestIntervalFollowsCallsInFlightAndCost(t *testing.T) {
	for name, test := range map[string]struct {
		callCount           int
		roundCost, expected time.Duration
	}{
		"no call":            {0, millisecond, 0},
		"lone call":          {1, time.Second, 0},
		"two calls":          {2, millisecond, millisecond / 4},
		"many calls":         {1000, millisecond, 2 * millisecond},
		"cheap round":        {1000, millisecond / 10, millisecond / 5},
		"distant peers":      {1000, 30 * millisecond, MaxInterval},
		"few calls, distant": {3, 30 * millisecond, MaxInterval / 4},
	} {
		if actual := ComputeHostInterval(Load{test.callCount, test.roundCost, 0, test.roundCost, time.Second}, 1); actual != test.expected {
			t.Errorf("%s: the interval is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestHostIntervalFollowsPacketCostAndSpareCores(t *testing.T) {
	for name, test := range map[string]struct {
		load       Load
		spareCores float64
		expected   time.Duration
	}{
		"lone call":                    {Load{1, 2 * millisecond, 0, millisecond, time.Second}, 0, 0},
		"cheap packets":                {Load{100, 2 * millisecond, 0, millisecond / 20, time.Second}, 1, minPacketInterval},
		"cheap packets, saturated":     {Load{100, 2 * millisecond, 0, millisecond / 20, time.Second}, 0, MaxInterval},
		"cheap round, saturated":       {Load{100, millisecond / 4, 0, millisecond / 20, time.Second}, 0.25, 2 * millisecond},
		"expensive packets, two cores": {Load{100, 2 * millisecond, 0, 3 * millisecond / 2, time.Second}, 1, MaxInterval},
		"distant peers, spare cores":   {Load{100, 30 * millisecond, 0, 30 * millisecond, time.Second}, 6, millisecond / 2},
		"queue in spite of idle cores": {Load{100, 2 * millisecond, millisecond, millisecond, time.Second}, 6, millisecond},
		"backlog without idle cores":   {Load{50, 2 * millisecond, 4 * millisecond, millisecond, time.Second}, 0.25, 25 * millisecond / 2},
		"backlog beside idle cores":    {Load{50, 2 * millisecond, 4 * millisecond, millisecond, time.Second}, 3, MaxInterval},
		"many spare cores":             {Load{100, 2 * millisecond, 0, millisecond / 20, time.Second}, 30, spareInterval},
		"short election timeout":       {Load{100, 2 * millisecond, 0, millisecond, millisecond}, 0, millisecond},
		"too short for a timer":        {Load{2, millisecond / 10, 0, millisecond / 20, time.Second}, 30, 0},
	} {
		if actual := ComputeHostInterval(test.load, test.spareCores); actual != test.expected {
			t.Errorf("%s: the interval is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestIntervalFollowsTheQueueDelay(t *testing.T) {
	for name, test := range map[string]struct {
		callCount            int
		queueDelay, expected time.Duration
	}{
		"lone call":   {1, time.Second, 0},
		"two calls":   {2, usualQueueDelay + 2*millisecond, 2 * millisecond},
		"many calls":  {50, usualQueueDelay + 2*millisecond, 10 * millisecond},
		"large round": {144, usualQueueDelay + 2*millisecond, 5 * millisecond},
		"full round":  {1000, time.Second, 2 * millisecond},
		"short queue": {50, usualQueueDelay, 2 * millisecond},
		"long queue":  {50, time.Second, MaxCongestedInterval},
	} {
		if actual := ComputeHostInterval(Load{test.callCount, millisecond, test.queueDelay, millisecond, time.Second}, 1); actual != test.expected {
			t.Errorf("%s: the interval is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestQueueMeterCountsOnlyLastingQueuesOfPackets(t *testing.T) {
	type periods struct {
		count       int
		least, mean time.Duration
	}
	quiet := periods{10, millisecond, millisecond}
	for name, test := range map[string]struct {
		history     []periods
		isCongested bool
	}{
		"distant peer":         {[]periods{{100, 30 * millisecond, 30 * millisecond}}, false},
		"queue":                {[]periods{quiet, {5, millisecond, 4 * millisecond}}, true},
		"standing queue":       {[]periods{quiet, {100, 5 * millisecond, 5 * millisecond}}, true},
		"second after a pause": {[]periods{quiet, {1, time.Minute, time.Minute}, quiet}, false},
		"longer route":         {[]periods{quiet, {1000, 30 * millisecond, 30 * millisecond}}, false},
		"cheap packets":        {[]periods{{100, millisecond / 20, 5 * millisecond}}, false},
	} {
		var meter QueueMeter
		for _, each := range test.history {
			for range each.count {
				meter.Record(each.least, each.mean)
			}
		}
		if delay := meter.GetDelay(); IsCongested(delay) != test.isCongested {
			t.Errorf("%s: the delay is %v, expected congestion: %t", name, delay, test.isCongested)
		}
	}
}

func TestPacerDelaysOnlyFrequentWritesOfConcurrentCalls(t *testing.T) {
	const writtenAt = time.Second
	for name, test := range map[string]struct {
		callCount                             int
		elapsed, roundTrip, latency, expected time.Duration
	}{
		"slow host":             {100, millisecond / 2, millisecond, 20 * millisecond, millisecond},
		"fast host":             {100, 0, millisecond, 4 * millisecond, millisecond / 2},
		"fast host, few calls":  {16, 0, millisecond, 8 * millisecond, 0},
		"slow host, few calls":  {16, 0, millisecond, 20 * millisecond, MaxWriteInterval},
		"after the interval":    {100, 5 * millisecond, millisecond, 20 * millisecond, 0},
		"lone call":             {1, 0, millisecond, 20 * millisecond, 0},
		"cheap packets":         {100, 0, millisecond / 20, 20 * millisecond, 0},
		"too short for a timer": {4, 0, millisecond, 20 * millisecond, 0},
	} {
		var p Pacer
		for range 1000 {
			p.RecordReply(test.latency, test.latency-test.roundTrip)
		}
		if delay, _ := p.GetDelay(millisecond, test.callCount); delay != 0 {
			t.Errorf("%s: the first write has a delay of %v", name, delay)
		}
		p.RecordWrite(writtenAt)
		if actual, _ := p.GetDelay(writtenAt+test.elapsed, test.callCount); actual.Round(time.Microsecond) != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", name, actual, test.expected)
		}
	}
}
