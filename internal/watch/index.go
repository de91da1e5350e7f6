package watch

import "slices"

// watcherIndex finds the watchers of a key with one lookup, and one more for each distinct length of a watched prefix.
type watcherIndex struct {
	watchers map[Keys][]*Watcher
	// prefixLengths ascends, and prefixCounts holds the number of watched prefixes of each length.
	prefixLengths []int
	prefixCounts  map[int]int
}

func (x *watcherIndex) addWatcher(w *Watcher) {
	if x.watchers == nil {
		x.watchers, x.prefixCounts = map[Keys][]*Watcher{}, map[int]int{}
	}
	w.slot = len(x.watchers[w.keys])
	x.watchers[w.keys] = append(x.watchers[w.keys], w)
	if w.slot == 0 {
		x.countPrefix(w.keys, 1)
	}
}

func (x *watcherIndex) removeWatcher(w *Watcher) {
	watchers := x.watchers[w.keys]
	last := len(watchers) - 1
	watchers[last].slot = w.slot
	watchers[w.slot], watchers[last] = watchers[last], nil
	if x.watchers[w.keys] = watchers[:last]; last == 0 {
		delete(x.watchers, w.keys)
		x.countPrefix(w.keys, -1)
	}
}

func (x *watcherIndex) countPrefix(keys Keys, change int) {
	if !keys.IsPrefix {
		return
	}
	length := len(keys.Key)
	x.prefixCounts[length] += change
	switch position, isListed := slices.BinarySearch(x.prefixLengths, length); {
	case !isListed:
		x.prefixLengths = slices.Insert(x.prefixLengths, position, length)
	case x.prefixCounts[length] == 0:
		x.prefixLengths = slices.Delete(x.prefixLengths, position, position+1)
		delete(x.prefixCounts, length)
	}
}

func (x *watcherIndex) visitWatchers(key string, visit func(*Watcher)) {
	for _, w := range x.watchers[Keys{Key: key}] {
		visit(w)
	}
	for _, length := range x.prefixLengths {
		if length > len(key) {
			return
		}
		for _, w := range x.watchers[Keys{Key: key[:length], IsPrefix: true}] {
			visit(w)
		}
	}
}

func (x *watcherIndex) listWatchers() (all []*Watcher) {
	for _, watchers := range x.watchers {
		all = append(all, watchers...)
	}
	return all
}
