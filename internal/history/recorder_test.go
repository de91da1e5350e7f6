package history

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

const childDirectoryVariable = "HISTORY_TEST_CHILD_DIRECTORY"

func TestMain(m *testing.M) {
	if directory := os.Getenv(childDirectoryVariable); directory != "" {
		recordUntilKilled(directory)
	}
	m.Run()
}

// recordCommittedWrite records the write with the given index, as a host with embedded load does.
func recordCommittedWrite(recorder *Recorder, replica *Replica, group, index uint64) {
	start := Now()
	ticket := recorder.BeginRequest(Request{ID: index, Group: group, Intended: start})
	replica.RecordApply(Entry{Index: index, Term: 1, RequestID: index})
	ticket.RecordAttempt(Attempt{Outcome: Committed, Start: start, End: Now(), Index: index, Term: 1})
}

const childReportedWrites = 20_000

// recordUntilKilled prints the time after childReportedWrites writes, and continues.
func recordUntilKilled(directory string) {
	recorder, err := NewRecorder(directory, 0, Now())
	if err != nil {
		panic(err)
	}
	replica := recorder.NewReplica(testGroup)
	for index := uint64(1); index < 500*childReportedWrites; index++ {
		recordCommittedWrite(recorder, replica, testGroup, index)
		if index == childReportedWrites {
			fmt.Println(Now())
		}
	}
	os.Exit(1)
}

func checkDirectory(t *testing.T, directory string, start Time, groups ...uint64) *Findings {
	t.Helper()
	options := Options{Directory: directory, ElectionTimeout: time.Second, Start: start, End: start,
		DrivenGroups: groups}
	options.FinalReplicas = make(map[uint64][]int)
	for _, group := range groups {
		options.FinalReplicas[group] = []int{0}
	}
	result, err := Check(t.Context(), options, func(*Operations) {})
	if err != nil {
		t.Fatal(err)
	}
	CompareMachines([][]GroupSummary{result.Groups}, 0, &result.Findings)
	return &result.Findings
}

func TestRecordsSurviveSIGKILL(t *testing.T) {
	directory, start := t.TempDir(), Now()
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), childDirectoryVariable+"="+directory)
	output, err := child.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	var childTime Time
	if _, err := fmt.Fscanln(bufio.NewReader(output), &childTime); err != nil {
		t.Fatal(err)
	}
	if now := Now(); childTime < start || now.precedes(childTime) {
		t.Errorf("the child's clock read %d; expected %d to %d", childTime, start, now)
	}
	if err := child.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	if err := child.Wait(); err == nil {
		t.Fatal("the child exited normally")
	}
	findings := checkDirectory(t, directory, start, testGroup)
	expectFindings(t, findings, nil, nil)
	if checked := findings[RuleCommittedEntry].Checked; checked < childReportedWrites {
		t.Errorf("%d writes were checked; expected at least %d", checked, childReportedWrites)
	}
}

func TestConcurrentRecordingAcrossExtents(t *testing.T) {
	const groupCount, writerCount, writeCount = extentBytes/blockBytes + 10, 4, 3
	directory, start := t.TempDir(), Now()
	recorder := openRecorder(t, directory, 0)
	groups := make([]uint64, groupCount)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for i := writer; i < groupCount; i += writerCount {
				groups[i] = uint64(i + 1)
				replica := recorder.NewReplica(groups[i])
				for index := range uint64(writeCount) {
					recordCommittedWrite(recorder, replica, groups[i], index+1)
				}
				recorder.BeginRequest(Request{Group: 1, Read: true}).Abandon(Now())
			}
		})
	}
	writers.Wait()
	findings := checkDirectory(t, directory, start, groups...)
	expectFindings(t, findings, nil, nil)
	if checked := findings[RuleCommittedEntry].Checked; checked != groupCount*writeCount {
		t.Errorf("%d writes were checked; expected %d", checked, groupCount*writeCount)
	}
}

func TestRecordingDoesNotAllocate(t *testing.T) {
	recorder := openRecorder(t, t.TempDir(), 0)
	replica, index := recorder.NewReplica(1000), uint64(0)
	allocations := testing.AllocsPerRun(10_000, func() {
		index++
		recordCommittedWrite(recorder, replica, 1000, index)
	})
	if allocations != 0 {
		t.Errorf("a write allocates %v times; expected 0", allocations)
	}
}

// writeClosedHistory records writeCount writes, and returns the file's path and its used bytes.
func writeClosedHistory(t *testing.T, directory string, writeCount uint64) (string, []byte) {
	t.Helper()
	recorder := openRecorder(t, directory, 0)
	replica := recorder.NewReplica(testGroup)
	for index := range writeCount {
		recordCommittedWrite(recorder, replica, testGroup, index+1)
	}
	data := append([]byte(nil), recorder.extents[0][:replica.stream.blockCount*blockBytes]...)
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	replica.RecordApply(Entry{Index: 1}) // discarded
	return recorder.file.Name(), data
}

func TestLostRecordsAreReported(t *testing.T) {
	for name, damage := range map[string]func(path string, data []byte) error{
		"block not written back": func(path string, data []byte) error {
			clear(data[blockBytes : 2*blockBytes])
			return os.WriteFile(path, data, 0o600)
		},
		"page not written back": func(path string, data []byte) error {
			clear(data[4096:8192])
			return os.WriteFile(path, data, 0o600)
		},
		"file truncated":  func(path string, _ []byte) error { return os.Truncate(path, blockBytes+100) },
		"file removed":    func(path string, _ []byte) error { return os.Remove(path) },
		"recorder failed": func(path string, _ []byte) error { return os.Rename(path, path+incompleteSuffix) },
	} {
		directory, start := t.TempDir(), Now()
		if err := damage(writeClosedHistory(t, directory, 3000)); err != nil {
			t.Fatal(err)
		}
		if tally := checkDirectory(t, directory, start, testGroup)[RuleRecordsComplete]; tally.Unverified == 0 {
			t.Errorf("%s: got %+v; expected missing evidence", name, tally)
		}
	}
}

func TestRandomBytesNeverPass(t *testing.T) {
	directory, start := t.TempDir(), Now()
	path, original := writeClosedHistory(t, directory, 200)
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 300 {
		data := append([]byte(nil), original...)
		for i, offset := 0, blockHeaderBytes+random.IntN(3000); i < 64; i++ {
			data[offset+i] = byte(random.Uint32())
		}
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		var problemCount int64
		for _, tally := range checkDirectory(t, filepath.Dir(path), start, testGroup) {
			problemCount += tally.Failed + tally.Unverified
		}
		if problemCount == 0 {
			t.Errorf("round %d: a file with 64 random bytes passed", round)
		}
	}
}

func TestChangeOfAnyUsedByteIsReported(t *testing.T) {
	directory, start := t.TempDir(), Now()
	path, data := writeClosedHistory(t, directory, 20)
	for offset := range int(uint32(binary.NativeEndian.Uint64(data))) {
		data[offset] ^= 2
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if tally := checkDirectory(t, directory, start, testGroup)[RuleRecordsComplete]; tally.Unverified == 0 {
			t.Errorf("byte %d changed: got %+v; expected missing evidence", offset, tally)
		}
		data[offset] ^= 2
	}
}
