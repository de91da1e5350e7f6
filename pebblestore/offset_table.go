package pebblestore

// offsetTable maps a hash, which is not zero, to an offset. It uses linear probing, so that a search in millions of records
// takes one cache miss, where a Go map takes three. Its zero value is empty.
type offsetTable struct {
	// slots has a length of a power of two, and at least a quarter of them have the hash zero.
	slots     []offsetSlot
	usedCount int
}

type offsetSlot struct{ hash, offset uint32 }

// findSlot returns the index of the slot that has hash, or else of the empty one that it would take.
func (t *offsetTable) findSlot(hash uint32) int {
	mask := len(t.slots) - 1
	index := int(hash) & mask
	for t.slots[index].hash != hash && t.slots[index].hash != 0 {
		index = (index + 1) & mask
	}
	return index
}

func (t *offsetTable) getOffset(hash uint32) (offset int, isFound bool) {
	if t.usedCount == 0 {
		return 0, false
	}
	slot := t.slots[t.findSlot(hash)]
	return int(slot.offset), slot.hash != 0
}

func (t *offsetTable) setOffset(hash uint32, offset int) {
	if t.usedCount >= len(t.slots)/4*3 {
		t.growSlots()
	}
	slot := &t.slots[t.findSlot(hash)]
	if slot.hash == 0 {
		t.usedCount++
	}
	*slot = offsetSlot{hash: hash, offset: uint32(offset)}
}

func (t *offsetTable) growSlots() {
	const minSlotCount = 16
	oldSlots := t.slots
	t.slots = make([]offsetSlot, max(2*len(oldSlots), minSlotCount))
	for _, slot := range oldSlots {
		if slot.hash != 0 {
			t.slots[t.findSlot(slot.hash)] = slot
		}
	}
}

// removeOffset requires that the table has hash. It moves each later slot back whose search would end at the empty one.
func (t *offsetTable) removeOffset(hash uint32) {
	mask, emptyIndex := len(t.slots)-1, t.findSlot(hash)
	for index := (emptyIndex + 1) & mask; t.slots[index].hash != 0; index = (index + 1) & mask {
		if probeCount := (index - int(t.slots[index].hash)) & mask; probeCount >= (index-emptyIndex)&mask {
			t.slots[emptyIndex], emptyIndex = t.slots[index], index
		}
	}
	t.slots[emptyIndex] = offsetSlot{}
	t.usedCount--
}
