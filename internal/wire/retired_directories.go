package wire

// RetiredDirectories lists the latest ids that a directory has had between a fork and its adoption, the newest first, and
// then zeros. The adopted directory keeps the replica ids that were promoted under them, so their images must be outdated too.
type RetiredDirectories [4]DirectoryID

// Add inserts id, and drops the oldest one of a full list.
func (r *RetiredDirectories) Add(id DirectoryID) {
	copy(r[1:], r[:])
	r[0] = id
}

// appendTo appends nothing for an empty list.
func (r *RetiredDirectories) appendTo(buffer []byte) []byte {
	for i := 0; r[0] != 0 && i < len(r); i++ {
		buffer = r[i].appendTo(buffer)
	}
	return buffer
}

// appendPadding follows appendTo, and appends the zeros of an empty list, so that another field can follow.
func (r *RetiredDirectories) appendPadding(buffer []byte) []byte {
	for i := 0; r[0] == 0 && i < len(r); i++ {
		buffer = DirectoryID(0).appendTo(buffer)
	}
	return buffer
}

func decodeRetiredDirectories(d *Decoder) (r RetiredDirectories) {
	for i := 0; d.Len() > 0 && i < len(r); i++ {
		if id := decodeDirectoryID(d); i == 0 || r[i-1] != 0 { // the first zero ends the list
			r[i] = id
		}
	}
	return r
}
