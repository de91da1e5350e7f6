package placement

import "sort"

// rank is an element's part of a ranking.
type rank struct{ load, index int }

func (r *rank) getRank() *rank { return r }

// ranking holds hosts or zones in ascending order of load.
type ranking[T interface{ getRank() *rank }] []T

func (r ranking[T]) sortByLoad() {
	sort.SliceStable(r, func(i, j int) bool { return r[i].getRank().load < r[j].getRank().load })
	for i, element := range r {
		element.getRank().index = i
	}
}

// countUpTo returns the number of elements with at most load.
func (r ranking[T]) countUpTo(load int) int {
	return sort.Search(len(r), func(i int) bool { return r[i].getRank().load > load })
}

// setLoad changes the load of an element by at most one, so that one swap restores the order.
func (r ranking[T]) setLoad(changed *rank, load int) {
	if load == changed.load {
		return
	}
	index := r.countUpTo(max(load, changed.load) - 1)
	if load > changed.load {
		index--
	}
	r[index].getRank().index = changed.index
	r[index], r[changed.index] = r[changed.index], r[index]
	*changed = rank{load: load, index: index}
}
