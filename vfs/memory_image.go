package vfs

import (
	"bytes"
	"slices"
)

const pageBytes = 4096

var zeroPage [pageBytes]byte

// fileImage is the content of a file. Its pages are immutable, so that a sync, a crash and a clone share them instead
// of copying. A page may be shorter than pageBytes, and the bytes that it lacks are zero.
type fileImage struct {
	pages [][]byte
	// usedBytes is the end of the last write. The bytes from there to size are zero and occupy no space.
	usedBytes, size int64
}

func (i *fileImage) clone() fileImage {
	return fileImage{pages: slices.Clone(i.pages), usedBytes: i.usedBytes, size: i.size}
}

func (i *fileImage) setSize(size int64) {
	if i.size = size; size < i.usedBytes {
		i.usedBytes, i.pages = size, i.pages[:(size+pageBytes-1)/pageBytes]
		if tailBytes := int(size % pageBytes); tailBytes > 0 {
			last := &i.pages[len(i.pages)-1]
			*last = (*last)[:min(len(*last), tailBytes)]
		}
	}
}

func (i *fileImage) extend(end int64) {
	for int64(len(i.pages))*pageBytes < end {
		i.pages = append(i.pages, nil)
	}
	i.usedBytes, i.size = max(i.usedBytes, end), max(i.size, end)
}

func (i *fileImage) readAt(buffer []byte, offset int64) {
	for len(buffer) > 0 {
		index, start := int(offset/pageBytes), int(offset%pageBytes)
		part, copiedCount := buffer[:min(len(buffer), pageBytes-start)], 0
		if index < len(i.pages) && start < len(i.pages[index]) {
			copiedCount = copy(part, i.pages[index][start:])
		}
		clear(part[copiedCount:])
		buffer, offset = buffer[len(part):], offset+int64(len(part))
	}
}

func (i *fileImage) writeAt(data []byte, offset int64) {
	i.extend(offset + int64(len(data)))
	for len(data) > 0 {
		page, start := &i.pages[offset/pageBytes], int(offset%pageBytes)
		part := data[:min(len(data), pageBytes-start)]
		switch isReplaced := start == 0 && len(part) >= len(*page); {
		case isReplaced && bytes.Equal(part, zeroPage[:len(part)]):
			*page = nil
		case isReplaced:
			*page = slices.Clone(part)
		default:
			merged := make([]byte, max(len(*page), start+len(part)))
			copy(merged, *page)
			copy(merged[start:], part)
			*page = merged
		}
		data, offset = data[len(part):], offset+int64(len(part))
	}
}

// copyRange copies the bytes from start to end, which must not exceed source.usedBytes.
func (i *fileImage) copyRange(source *fileImage, start, end int64) {
	i.extend(end)
	for start < end {
		index := start / pageBytes
		partEnd := min(end, (index+1)*pageBytes)
		if partEnd-start == pageBytes {
			i.pages[index] = source.pages[index]
		} else {
			part := make([]byte, partEnd-start)
			source.readAt(part, start)
			i.writeAt(part, start)
		}
		start = partEnd
	}
}
