package history

import (
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

var benchmarkSeconds = flag.Int("history.seconds", 30, "seconds of load at 60,000 writes/s for BenchmarkCheck")

const benchmarkGroupCount = 300

// drawGroups returns a sequence of groups, from 0, with a Zipf distribution.
func drawGroups() []uint64 {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.001, 1, benchmarkGroupCount-1)
	groups := make([]uint64, 1<<16)
	for i := range groups {
		groups[i] = zipf.Uint64()
	}
	return groups
}

// newApplier returns a function that records the apply of the write with a given sequence number.
func newApplier(recorder *Recorder, groups []uint64) func(sequence int) {
	var replicas [benchmarkGroupCount]*Replica
	var indexes [benchmarkGroupCount]uint64
	for group := range replicas {
		replicas[group] = recorder.NewReplica(uint64(group + 1))
	}
	return func(sequence int) {
		group := groups[sequence%len(groups)]
		indexes[group]++
		replicas[group].RecordApply(Entry{Index: indexes[group], Term: 1, RequestID: uint64(sequence + 1)})
	}
}

// newClient returns a function that records the client's side of the write with a given sequence number.
func newClient(recorder *Recorder, groups []uint64) func(sequence int) {
	var indexes [benchmarkGroupCount]uint64
	return func(sequence int) {
		group, start := groups[sequence%len(groups)], testStart.Add(time.Duration(sequence)*time.Second/60_000)
		indexes[group]++
		request := Request{ID: uint64(sequence + 1), Group: group + 1, Worker: uint32(sequence % 67), Intended: start}
		duration := time.Duration(1000+sequence*7919%2000) * time.Microsecond
		recorder.BeginRequest(request).RecordAttempt(Attempt{
			Outcome: Committed, Start: start, End: start.Add(duration), CallDuration: duration,
			Index: indexes[group], Term: 1,
		})
	}
}

func BenchmarkRecord(b *testing.B) {
	for name, newWriter := range map[string]func(*Recorder, []uint64) func(int){"apply": newApplier,
		"request": newClient} {
		b.Run(name, func(b *testing.B) {
			recorder := openRecorder(b, b.TempDir(), 0)
			record := newWriter(recorder, drawGroups())
			for sequence := 0; b.Loop(); sequence++ {
				record(sequence)
			}
			b.ReportMetric(float64(len(recorder.extents)*extentBytes-len(recorder.free))/float64(b.N), "file-B/op")
		})
	}
}

func BenchmarkCheck(b *testing.B) {
	const hostCount = 5
	options := Options{
		Directory: b.TempDir(), ElectionTimeout: time.Second, FinalReplicas: map[uint64][]int{},
		Start: testStart, End: testStart.Add(time.Duration(*benchmarkSeconds) * time.Second),
	}
	for group := uint64(1); group <= benchmarkGroupCount; group++ {
		options.DrivenGroups, options.FinalReplicas[group] = append(options.DrivenGroups, group), []int{0, 1, 2, 3, 4}
	}
	var writers sync.WaitGroup
	for host := NoHost; host < hostCount; host++ {
		newWriter := newApplier
		if host == NoHost {
			newWriter = newClient
		}
		record := newWriter(openRecorder(b, options.Directory, host), drawGroups())
		writers.Go(func() {
			for sequence := range *benchmarkSeconds * 60_000 {
				record(sequence)
			}
		})
	}
	writers.Wait()
	for b.Loop() {
		result, err := Check(b.Context(), options, func(*Operations) {})
		if err != nil {
			b.Fatal(err)
		}
		CompareMachines([][]GroupSummary{result.Groups}, 0, &result.Findings)
		expectFindings(b, &result.Findings, nil, nil)
	}
}
