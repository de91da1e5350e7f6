package pebblestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"sync"
	"syscall"
)

const (
	cacheShardCount = 64
	// A record is the epoch, the length of the key, the length of the value, the key and the value.
	keyLengthOffset, valueLengthOffset, recordHeaderBytes = 8, 12, 16
	// indexBytesPerRecord is about what a record takes of its generation's map.
	indexBytesPerRecord = 32
	// minRecordsPerGeneration keeps a few large values from displacing all others.
	minRecordsPerGeneration = 16
)

// valueCache holds recently read values, since a hit takes a tenth of the time of a search in Pebble's memtables and
// block cache. Its memory is outside the Go heap, which would grow by as much again between two collections.
type valueCache struct {
	seed   maphash.Seed
	memory []byte
	shards [cacheShardCount]cacheShard
}

// cacheKey is a key in one epoch. An epoch belongs to one group, and a new one invalidates all its records.
type cacheKey struct {
	epoch, hash uint64
	key         []byte
}

// cacheShard approximates LRU. A full current generation replaces the previous one, and a hit moves a record to the
// current one. A hash is in at most one of them.
type cacheShard struct {
	mutex               sync.Mutex
	current, previous   cacheGeneration
	hitCount, missCount uint64
}

type cacheGeneration struct {
	// records has a fixed capacity.
	records []byte
	offsets map[uint64]int
}

func newValueCache(byteCount int64) (*valueCache, error) {
	generationBytes := max(int(byteCount/cacheShardCount/2), 1)
	memory, err := syscall.Mmap(-1, 0, 2*cacheShardCount*generationBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes for half of Options.CacheBytes: %w", byteCount, err)
	}
	c := &valueCache{seed: maphash.MakeSeed(), memory: memory}
	for index := range c.shards {
		for _, generation := range []*cacheGeneration{&c.shards[index].current, &c.shards[index].previous} {
			*generation = cacheGeneration{records: memory[:0:generationBytes], offsets: map[uint64]int{}}
			memory = memory[generationBytes:]
		}
	}
	return c, nil
}

// releaseMemory leaves a cache that stores nothing.
func (c *valueCache) releaseMemory() error {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		shard.current, shard.previous = cacheGeneration{}, cacheGeneration{}
		shard.mutex.Unlock()
	}
	return syscall.Munmap(c.memory)
}

func (c *valueCache) hashKey(key []byte) uint64 { return maphash.Bytes(c.seed, key) }

func (c *valueCache) makeKey(epoch uint64, key []byte) cacheKey {
	const multiplier = 0x9e3779b97f4a7c15 // odd, so that the epochs give one key different hashes
	return cacheKey{epoch: epoch, hash: c.hashKey(key) + epoch*multiplier, key: key}
}

func (c *valueCache) lockShard(key cacheKey) *cacheShard {
	shard := &c.shards[key.hash%cacheShardCount]
	shard.mutex.Lock()
	return shard
}

// copyValue returns nil if key has no record.
func (c *valueCache) copyValue(key cacheKey) []byte {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	value := bytes.Clone(shard.current.findValue(key))
	if value == nil {
		if value = bytes.Clone(shard.previous.findValue(key)); value == nil {
			shard.missCount++
			return nil
		}
		shard.addRecord(key, value)
	}
	shard.hitCount++
	return value
}

// addValue does nothing unless isCurrent returns true. No update of key runs between that call and the addition.
func (c *valueCache) addValue(key cacheKey, value []byte, isCurrent func() bool) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if isCurrent() {
		shard.addRecord(key, value)
	}
}

// updateValue adds no key, since one that has not been read may never be.
func (c *valueCache) updateValue(key cacheKey, value []byte) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	switch stored := shard.current.findValue(key); {
	case stored != nil && len(stored) == len(value):
		copy(stored, value)
	case stored != nil || shard.previous.findValue(key) != nil:
		shard.addRecord(key, value)
	}
}

func (c *valueCache) removeValue(key cacheKey) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	shard.removeRecord(key)
}

func (s *cacheShard) removeRecord(key cacheKey) {
	delete(s.current.offsets, key.hash)
	delete(s.previous.offsets, key.hash)
}

func (s *cacheShard) addRecord(key cacheKey, value []byte) {
	s.removeRecord(key)
	byteCount, capacity := recordHeaderBytes+len(key.key)+len(value), cap(s.current.records)
	if byteCount > capacity/minRecordsPerGeneration {
		return
	}
	if s.current.countBytes()+byteCount > capacity {
		clear(s.previous.offsets)
		s.current, s.previous = cacheGeneration{records: s.previous.records[:0], offsets: s.previous.offsets}, s.current
	}
	s.current.offsets[key.hash] = len(s.current.records)
	records := binary.NativeEndian.AppendUint64(s.current.records, key.epoch)
	records = binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(records, uint32(len(key.key))), uint32(len(value)))
	s.current.records = append(append(records, key.key...), value...)
}

func (g *cacheGeneration) countBytes() int {
	return len(g.records) + len(g.offsets)*indexBytesPerRecord
}

// findValue returns the generation's own memory, or nil.
func (g *cacheGeneration) findValue(key cacheKey) []byte {
	offset, isFound := g.offsets[key.hash]
	if !isFound {
		return nil
	}
	record := g.records[offset:]
	keyEnd := recordHeaderBytes + int(binary.NativeEndian.Uint32(record[keyLengthOffset:]))
	if binary.NativeEndian.Uint64(record) != key.epoch || !bytes.Equal(record[recordHeaderBytes:keyEnd], key.key) {
		return nil
	}
	return record[keyEnd : keyEnd+int(binary.NativeEndian.Uint32(record[valueLengthOffset:]))]
}

// CacheStats describes the cache of values that [Store.Get] and [Batch] use. [Database.GetMetrics] has the block cache.
type CacheStats struct {
	UsedBytes, CapacityBytes int64
	HitCount, MissCount      uint64
}

// GetCacheStats returns the counts since Open.
func (d *Database) GetCacheStats() CacheStats {
	stats := CacheStats{CapacityBytes: int64(len(d.values.memory))}
	for index := range d.values.shards {
		shard := &d.values.shards[index]
		shard.mutex.Lock()
		stats.UsedBytes += int64(shard.current.countBytes() + shard.previous.countBytes())
		stats.HitCount, stats.MissCount = stats.HitCount+shard.hitCount, stats.MissCount+shard.missCount
		shard.mutex.Unlock()
	}
	return stats
}
