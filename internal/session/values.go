package session

import (
	"container/list"
	"reflect"
	"sync"
)

const (
	// maxInlineValueBytes is the size up to which a record holds its value itself. Capacity bounds those values.
	maxInlineValueBytes = 128
	// cachedValueOverheadBytes covers a cachedValue and its list element.
	cachedValueOverheadBytes = 80
	// maxSampledElementCount bounds the time for measuring a slice.
	maxSampledElementCount = 32
	maxMeasuredDepth       = 5
)

// ValueCache bounds the bytes of the values that one host's tables keep for duplicates. It evicts the oldest values,
// which are the least likely to be asked for again. Values are not replicated, so replicas may differ in them.
type ValueCache struct {
	LimitBytes int

	mutex         sync.Mutex
	byAge         list.List // of *cachedValue, oldest first
	usedBytes     int
	evictionCount uint64
}

type cachedValue struct {
	element *list.Element // nil once the value is evicted
	value   any
	size    int
}

// GetUsage returns the size of the cached values, and the number of those that LimitBytes has excluded.
func (c *ValueCache) GetUsage() (usedBytes int64, evictionCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(c.usedBytes), c.evictionCount
}

// storeValue returns what a record holds in place of value. c may be nil.
func (c *ValueCache) storeValue(value any) any {
	size := measureValue(value)
	if c == nil || size <= maxInlineValueBytes {
		return value
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size > c.LimitBytes-cachedValueOverheadBytes {
		c.evictionCount++
		return &cachedValue{}
	}
	cached := &cachedValue{value: value, size: size + cachedValueOverheadBytes}
	cached.element = c.byAge.PushBack(cached)
	for c.usedBytes += cached.size; c.usedBytes > c.LimitBytes; c.evictionCount++ {
		c.removeValue(c.byAge.Front().Value.(*cachedValue))
	}
	return cached
}

// loadValue reverses storeValue.
func (c *ValueCache) loadValue(stored any) (value any, isAvailable bool) {
	cached, isCached := stored.(*cachedValue)
	if !isCached {
		return stored, true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cached.value, cached.element != nil
}

// releaseValue frees a result of storeValue.
func (c *ValueCache) releaseValue(stored any) {
	if cached, isCached := stored.(*cachedValue); isCached {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeValue(cached)
	}
}

func (c *ValueCache) removeValue(cached *cachedValue) {
	if cached.element != nil {
		c.byAge.Remove(cached.element)
		c.usedBytes -= cached.size
		*cached = cachedValue{}
	}
}

// ValueSizer is the root package's ValueSizer.
type ValueSizer interface{ GetValueBytes() int }

func measureValue(value any) int {
	if sizer, isSizer := value.(ValueSizer); isSizer {
		return sizer.GetValueBytes()
	} else if value == nil {
		return 0
	}
	return int(reflect.TypeOf(value).Size()) + measureReferencedBytes(reflect.ValueOf(value), maxMeasuredDepth)
}

// measureReferencedBytes estimates the strings and slices in value. It follows no pointer or map, whose targets other
// goroutines may change.
func measureReferencedBytes(value reflect.Value, depth int) (size int) {
	switch kind := value.Kind(); {
	case kind == reflect.String:
		return value.Len()
	case depth == 0:
	case kind == reflect.Interface:
		return measureReferencedBytes(value.Elem(), depth-1)
	case kind == reflect.Struct:
		for index := range value.NumField() {
			size += measureReferencedBytes(value.Field(index), depth-1)
		}
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return value.Len()
	case kind == reflect.Slice && value.Len() > 0:
		sampleCount := min(value.Len(), maxSampledElementCount)
		for index := range sampleCount {
			size += measureReferencedBytes(value.Index(index*value.Len()/sampleCount), depth-1)
		}
		return value.Len() * (int(value.Type().Elem().Size()) + size/sampleCount)
	}
	return size
}
