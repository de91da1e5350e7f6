package wire

import (
	"reflect"
	"testing"
)

func TestPeerStateKeepsTheFenceAndARealDiskThroughManyEmptyRuns(t *testing.T) {
	const realDisk, unknownDisk = 1, 3
	fence, written := Watermark{Generation: 9, Boot: 7}, Watermark{Generation: 10, Boot: 8, Sequence: 500}
	state := PeerState{Host: 2, Watermark: fence}
	state.SetWatermark(realDisk, written)
	for run := range DirectoryID(3 * maxEarlierDirectories) {
		state.SetWatermark(100+run, Watermark{Generation: 10, Boot: 9, Sequence: 20})
	}
	if len(state.Earlier) != maxEarlierDirectories || state.FindWatermark(realDisk) != written ||
		state.FindWatermark(unknownDisk) != fence {
		t.Errorf("the state is %+v, expected %d earlier watermarks with %+v and %+v",
			state, maxEarlierDirectories, fence, written)
	}
	decoder := NewDecoder(state.AppendTo(nil))
	if decoded := DecodePeerState(&decoder); decoder.Err() != nil || !reflect.DeepEqual(decoded, state) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, decoder.Err(), state)
	}
	older := Watermark{Generation: 11, Boot: 5, Sequence: 1}
	if state.SetWatermark(0, older); state.FindWatermark(realDisk) != older {
		t.Errorf("a watermark of protocol version 4 does not cover directory %d: %+v", realDisk, state)
	}
}
