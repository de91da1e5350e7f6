package pebblestore

import (
	"cmp"
	"os"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// journal/pebble-write-path.md has the gain of each of these settings.
const (
	// DefaultCacheBytes is the least default of [Options].CacheBytes.
	DefaultCacheBytes = 128 << 20

	// formatVersion must be one that the previous release's Pebble reads, because a database cannot return to an earlier one.
	formatVersion = pebble.FormatValueSeparation

	// The caches and each memtable take these fractions of the memory.
	cacheDivisor, memtableDivisor      = 8, 128
	minMemtableBytes, maxMemtableBytes = 32 << 20, 256 << 20
	// blockCacheDivisor says which fraction of the caches is Pebble's.
	blockCacheDivisor = 4
	// targetFileBytes includes the values in blob files.
	targetFileBytes, minOpenFileCount, maxOpenFileCount = 32 << 20, 1000, 50_000
	// maxSublevelCount leaves room for the small flushes of many labels.
	maxSublevelCount = 16
	filterBitsPerKey = 10

	scarceGarbageRatio, targetGarbageRatio, busyGarbageRatio = 0.02, 0.25, 0.5
)

// osFS is the default filesystem. On Linux it replaces the syncs of Pebble's.
type osFS struct{ pebblevfs.FS }

// Unwrap implements pebblevfs.FS.
func (fs osFS) Unwrap() pebblevfs.FS { return fs.FS }

// getValueSeparation keeps large values in blob files, which a compaction does not rewrite. They are rewritten once a
// fraction of their bytes is garbage, such as the values of a deleted group.
func (d *Database) getValueSeparation() pebble.ValueSeparationPolicy {
	return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1 << 10, MaxBlobReferenceDepth: 100, TargetGarbageRatio: d.getGarbageRatio()}
}

// getGarbageRatio lets the rewrites wait during writes, which soon replace most of the values that they would copy.
func (d *Database) getGarbageRatio() float64 {
	switch f := d.flusher; {
	case f.isSpaceScarce.Load():
		return scarceGarbageRatio
	case f.isSpaceAmple.Load() && time.Since(*f.lastFlushTime.Load()) < 2*flushInterval:
		return busyGarbageRatio
	}
	return targetGarbageRatio
}

// scaleFileSizes makes the files smaller on a volume of less than 8 GiB, unless the program has chosen their size. A compaction
// takes about 25 files, and frees their space only at its end. One that does not fit is repeated without end.
func scaleFileSizes(settings *pebble.Options, path string) {
	const minFileCount, minFileBytes = 256, 2 << 20
	usage, err := settings.FS.GetDiskUsage(path)
	if err != nil || usage.TotalBytes == 0 || settings.TargetFileSizes[0] != targetFileBytes {
		return
	}
	fileBytes := int64(max(usage.TotalBytes/minFileCount, minFileBytes))
	for level := range settings.TargetFileSizes {
		settings.TargetFileSizes[level] = min(settings.TargetFileSizes[level], fileBytes)
	}
	settings.FlushSplitBytes = min(settings.FlushSplitBytes, 2*fileBytes)
}

// newSettings returns Pebble's options, which are complete but for the filesystem's wrappers, and the size of the cache of values.
func (d *Database) newSettings() (settings *pebble.Options, cacheBytes int64) {
	memoryBytes := readMemoryLimit(os.DirFS("/"))
	maxCompactionCount := min(max(runtime.GOMAXPROCS(0)/4, 1), 4)
	// A flush beside a compaction takes two cores, so a host with few gets short flushes.
	memtableBytes := min(memoryBytes/memtableDivisor, int64(runtime.GOMAXPROCS(0)-1)*minMemtableBytes, maxMemtableBytes)
	settings = &pebble.Options{
		FS: osFS{pebblevfs.Default}, Logger: failureLogger{d}, Cleaner: nonRecyclingCleaner{}, FormatMajorVersion: formatVersion,
		MemTableSize:          uint64(max(memtableBytes, minMemtableBytes)),
		MaxOpenFiles:          int(min(max(readDescriptorLimit()/4, minOpenFileCount), maxOpenFileCount)),
		L0StopWritesThreshold: maxSublevelCount,
		// The host's log has every entry that a crash can take from the memtables. Pebble's own would spare a restart
		// their replay and a label its flush, but triples the writes. Options.Configure can enable it where the disk has
		// bandwidth to spare; see journal/pebble-write-path.md.
		DisableWAL:                  true,
		MemTableStopWritesThreshold: 3, // so that a requested flush stalls no write behind one that has just begun
		CompactionConcurrencyRange:  func() (int, int) { return 1, maxCompactionCount },
	}
	for level := range settings.TargetFileSizes {
		settings.TargetFileSizes[level] = targetFileBytes
	}
	settings.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey) // the other levels inherit it
	settings.Experimental.ValueSeparationPolicy = d.getValueSeparation
	if d.options.Configure != nil {
		d.options.Configure(settings)
	}
	if _, isDefault := settings.FS.(osFS); isDefault {
		settings.WithFSDefaults() // for EventListener.DiskSlow
	}
	settings.EnsureDefaults()
	settings.Experimental.DisableIngestAsFlushable = func() bool { return true } // so that an ingestion is durable when it returns
	settings.EventListener = d.watchEvents(*settings.EventListener)
	d.rewrites.addHandlers(settings)
	cacheBytes = cmp.Or(d.options.CacheBytes, max(memoryBytes/cacheDivisor, DefaultCacheBytes))
	blockCacheBytes := cacheBytes / blockCacheDivisor
	if settings.Cache == nil {
		// Pebble reserves each memtable in the cache: those that wait for a flush, and one that it keeps for reuse.
		reservedBytes := int64(settings.MemTableStopWritesThreshold+1) * int64(settings.MemTableSize)
		settings.CacheSize = reservedBytes + blockCacheBytes
	}
	return settings, cacheBytes - blockCacheBytes
}
