package pebblestore

import (
	"bytes"
	"encoding/binary"
	"sync"
)

const (
	// A record is the hash, the epoch, the lengths of the key and of the value, the state, the key and the value.
	epochOffset, keyLengthOffset, valueLengthOffset, stateOffset, recordHeaderBytes = 4, 12, 16, 20, 21
	// indexBytesPerRecord is about what a record takes of its shard's offsetTable.
	indexBytesPerRecord = 16

	// A segment has about targetSegmentBytes, which bounds the time of its compaction.
	targetSegmentBytes, minSegmentCount, maxSegmentCount = 1 << 20, 4, 256
	// slackDivisor says which fraction of a full shard is left to garbage, and which fraction of a segment a record may take.
	slackDivisor = 8
)

// The states of a record. A hit makes it referenced, which spares it one eviction.
const (
	recordUnreferenced = iota
	recordReferenced
	recordRemoved
)

// cacheRecord starts at a record, and may extend beyond it.
type cacheRecord []byte

func (r cacheRecord) getHash() uint32 { return binary.NativeEndian.Uint32(r) }

func (r cacheRecord) getKeyEnd() int {
	return recordHeaderBytes + int(binary.NativeEndian.Uint32(r[keyLengthOffset:]))
}

func (r cacheRecord) countBytes() int {
	return r.getKeyEnd() + int(binary.NativeEndian.Uint32(r[valueLengthOffset:]))
}

func (r cacheRecord) getValue() []byte { return r[r.getKeyEnd():r.countBytes()] }

// cacheShard appends records to one segment of its memory at a time. It reuses a segment by compacting it in place, and
// evicts records, by the CLOCK algorithm, only once the live ones nearly fill the shard.
type cacheShard struct {
	mutex        sync.Mutex
	memory       []byte
	segmentBytes int
	// segments has those that have been used. Its capacity is their greatest number.
	segments     []cacheSegment
	currentIndex int
	// offsets maps the hash of each live record to its offset in memory. Two keys with one hash replace each other.
	offsets             offsetTable
	liveBytes           int
	hitCount, missCount uint64
}

// cacheSegment counts indexBytesPerRecord in chargedBytes, and in liveBytes, which omits the removed records.
type cacheSegment struct{ length, chargedBytes, liveBytes int }

func (s *cacheShard) setMemory(memory []byte) {
	segmentCount := min(max(len(memory)/targetSegmentBytes, minSegmentCount), maxSegmentCount)
	s.memory, s.segmentBytes, s.segments = memory, len(memory)/segmentCount, make([]cacheSegment, 1, segmentCount)
	s.currentIndex, s.offsets, s.liveBytes = 0, offsetTable{}, 0
}

// findRecord returns the shard's own memory, or nil.
func (s *cacheShard) findRecord(key cacheKey) cacheRecord {
	offset, isFound := s.offsets.getOffset(key.hash)
	if !isFound {
		return nil
	}
	record := cacheRecord(s.memory[offset:])
	if binary.NativeEndian.Uint64(record[epochOffset:]) != key.epoch || !bytes.Equal(record[recordHeaderBytes:record.getKeyEnd()], key.key) {
		return nil
	}
	return record
}

func (s *cacheShard) removeRecord(hash uint32) {
	if offset, isFound := s.offsets.getOffset(hash); isFound {
		record := cacheRecord(s.memory[offset:])
		record[stateOffset] = recordRemoved
		s.addLiveBytes(offset/s.segmentBytes, -record.countBytes()-indexBytesPerRecord)
		s.offsets.removeOffset(hash)
	}
}

func (s *cacheShard) addLiveBytes(segmentIndex, byteCount int) {
	s.segments[segmentIndex].liveBytes += byteCount
	s.liveBytes += byteCount
}

// getMaxLiveBytes returns the live bytes up to which the compaction of a segment makes space for any record.
func (s *cacheShard) getMaxLiveBytes() int { return s.segmentBytes - s.segmentBytes/slackDivisor }

func (s *cacheShard) hasFreeSpace() bool { return s.liveBytes < cap(s.segments)*s.getMaxLiveBytes() }

func (s *cacheShard) addRecord(key cacheKey, value []byte) {
	s.removeRecord(key.hash)
	chargedBytes := recordHeaderBytes + len(key.key) + len(value) + indexBytesPerRecord
	if chargedBytes > s.segmentBytes/slackDivisor {
		return
	}
	if s.segments[s.currentIndex].chargedBytes+chargedBytes > s.segmentBytes {
		s.selectSegment()
	}
	segment, order := &s.segments[s.currentIndex], binary.NativeEndian
	offset := s.currentIndex*s.segmentBytes + segment.length
	record := order.AppendUint64(order.AppendUint32(s.memory[offset:offset], key.hash), key.epoch)
	record = order.AppendUint32(order.AppendUint32(record, uint32(len(key.key))), uint32(len(value)))
	record = append(append(append(record, recordUnreferenced), key.key...), value...)
	s.offsets.setOffset(key.hash, offset)
	segment.length, segment.chargedBytes = segment.length+len(record), segment.chargedBytes+chargedBytes
	s.addLiveBytes(s.currentIndex, chargedBytes)
}

// selectSegment makes a segment current that has space for any record. It touches new memory only while at least half of
// the used memory is live.
func (s *cacheShard) selectSegment() {
	maxLiveBytes := s.getMaxLiveBytes()
	if s.liveBytes < len(s.segments)*(s.segmentBytes/2) {
		maxLiveBytes = s.segmentBytes / 2
	} else if len(s.segments) < cap(s.segments) {
		s.currentIndex, s.segments = len(s.segments), append(s.segments, cacheSegment{})
		return
	}
	for hasFreeSpace := s.hasFreeSpace(); ; { // with free space, some segment has at most the mean of the live bytes
		s.currentIndex = (s.currentIndex + 1) % len(s.segments)
		if !hasFreeSpace || s.segments[s.currentIndex].liveBytes <= maxLiveBytes {
			s.compactSegment(!hasFreeSpace)
			return
		}
	}
}

// compactSegment moves the records that it keeps to the start of the current segment.
func (s *cacheShard) compactSegment(evictsUnreferenced bool) {
	segment, start := &s.segments[s.currentIndex], s.currentIndex*s.segmentBytes
	offset, end := start, start+segment.length
	segment.length, segment.chargedBytes = 0, 0
	for offset < end {
		record := cacheRecord(s.memory[offset:])
		byteCount, state := record.countBytes(), record[stateOffset]
		switch chargedBytes := segment.chargedBytes + byteCount + indexBytesPerRecord; {
		case state == recordRemoved:
		case evictsUnreferenced && state == recordUnreferenced || chargedBytes > s.getMaxLiveBytes():
			s.removeRecord(record.getHash())
		default:
			if evictsUnreferenced {
				record[stateOffset] = recordUnreferenced
			}
			s.offsets.setOffset(record.getHash(), start+segment.length)
			copy(s.memory[start+segment.length:], record[:byteCount])
			segment.length, segment.chargedBytes = segment.length+byteCount, chargedBytes
		}
		offset += byteCount
	}
}
