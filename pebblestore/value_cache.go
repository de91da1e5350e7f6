package pebblestore

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math"
	"syscall"
)

const cacheShardCount = 64

// valueCache holds the values that have been read, and those that have been written while it had free space. A hit takes a
// tenth of the time of a search in Pebble's memtables and block cache, and never waits for the disk. Its memory is outside
// the Go heap, which would grow by as much again between two collections.
type valueCache struct {
	seed   maphash.Seed
	memory []byte
	shards [cacheShardCount]cacheShard
}

// cacheKey is a key in one epoch. An epoch belongs to one group, and a new one invalidates all its records.
type cacheKey struct {
	epoch            uint64
	shardIndex, hash uint32
	key              []byte
}

func newValueCache(byteCount int64) (*valueCache, error) {
	shardBytes := int(min(max(byteCount/cacheShardCount, 1), math.MaxInt32))
	memory, err := syscall.Mmap(-1, 0, cacheShardCount*shardBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes of Options.CacheBytes: %w", byteCount, err)
	}
	c := &valueCache{seed: maphash.MakeSeed(), memory: memory}
	for index := range c.shards {
		c.shards[index].setMemory(memory[index*shardBytes:][:shardBytes])
	}
	return c, nil
}

// releaseMemory leaves a cache that stores nothing.
func (c *valueCache) releaseMemory() error {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		shard.setMemory(nil)
		shard.mutex.Unlock()
	}
	return syscall.Munmap(c.memory)
}

func (c *valueCache) makeKey(epoch uint64, key []byte) cacheKey {
	const multiplier = 0x9e3779b97f4a7c15 // odd, so that the epochs give one key different hashes
	hash := maphash.Bytes(c.seed, key) + epoch*multiplier
	return cacheKey{epoch: epoch, shardIndex: uint32(hash>>32) % cacheShardCount, hash: max(uint32(hash), 1), key: key}
}

func (c *valueCache) lockShard(key cacheKey) *cacheShard {
	shard := &c.shards[key.shardIndex]
	shard.mutex.Lock()
	return shard
}

// copyValue returns nil if key has no record.
func (c *valueCache) copyValue(key cacheKey) []byte {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	record := shard.findRecord(key)
	if record == nil {
		shard.missCount++
		return nil
	}
	shard.hitCount++
	record[stateOffset] = recordReferenced
	return bytes.Clone(record.getValue())
}

// addValue does nothing unless isCurrent returns true. No update of key runs between that call and the addition.
func (c *valueCache) addValue(key cacheKey, value []byte, isCurrent func() bool) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if isCurrent() {
		shard.addRecord(key, value)
	}
}

// updateValue evicts nothing for a new key, since one that has not been read may never be.
func (c *valueCache) updateValue(key cacheKey, value []byte) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	switch record := shard.findRecord(key); {
	case record != nil && len(record.getValue()) == len(value):
		copy(record.getValue(), value)
	case record != nil || shard.hasFreeSpace():
		shard.addRecord(key, value)
	}
}

func (c *valueCache) removeValue(key cacheKey) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	shard.removeRecord(key.hash)
}

// CacheStats describes the cache of values that [Store.Get] and [Batch] use, and the write buffers. [Database.GetMetrics]
// has the block cache.
type CacheStats struct {
	UsedBytes, CapacityBytes int64
	HitCount, MissCount      uint64
	// BufferedBytes is the size of the applied changes that are not in Pebble's memtables yet.
	BufferedBytes int64
}

// GetCacheStats returns the counts since Open.
func (d *Database) GetCacheStats() CacheStats {
	stats := CacheStats{CapacityBytes: int64(len(d.values.memory)), BufferedBytes: d.drainer.bufferedBytes.Load()}
	for index := range d.values.shards {
		shard := &d.values.shards[index]
		shard.mutex.Lock()
		stats.UsedBytes += int64(shard.liveBytes)
		stats.HitCount, stats.MissCount = stats.HitCount+shard.hitCount, stats.MissCount+shard.missCount
		shard.mutex.Unlock()
	}
	return stats
}
