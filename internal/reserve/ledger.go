package reserve

import "sync"

// Ledger divides the spare space of one volume among the writers that grow its contents: saves, transfers and databases.
// The log is not among them, since the spare space is what it does not need. Its methods may be called concurrently. The
// zero value is a volume of unknown size, which refuses nothing. See journal/space-ledger.md.
type Ledger struct {
	mutex     sync.Mutex
	isLimited bool
	// spareBytes is that of the last measurement, less the reserved bytes that have been written since. It may be negative.
	spareBytes int64
	// reservedBytes have yet to be written, and writtenBytes is the sum of those that have been.
	reservedBytes, writtenBytes int64
}

// Measurement is the state of a Ledger before a measurement of its volume.
type Measurement struct{ writtenBytes int64 }

// BeginMeasurement must precede the call that measures the free space.
func (l *Ledger) BeginMeasurement() Measurement {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Measurement{l.writtenBytes}
}

// SetSpareBytes records the result of m, which may lack the bytes that have been written since its beginning.
func (l *Ledger) SetSpareBytes(m Measurement, spareBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLimited, l.spareBytes = true, spareBytes-(l.writtenBytes-m.writtenBytes)
}

// RemoveLimit records that the size of the volume is unknown.
func (l *Ledger) RemoveLimit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLimited = false
}

// GetBalance returns the spare space that is not reserved, and the reserved space that is not written yet.
func (l *Ledger) GetBalance() (unreservedBytes, reservedBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.spareBytes - l.reservedBytes, l.reservedBytes
}

// Reservation is space that one writer has yet to fill. Its methods may be called concurrently.
type Reservation struct {
	ledger         *Ledger
	remainingBytes int64
	// writtenBytes also counts what the reservation has not covered.
	writtenBytes int64
	isReleased   bool
}

// NewReservation returns an empty reservation.
func (l *Ledger) NewReservation() *Reservation { return &Reservation{ledger: l} }

// Extend raises the reservation so that it covers totalBytes, which include the written ones. It reports false, and changes
// nothing, unless that leaves marginBytes of the spare space. A negative margin takes space from the log.
func (r *Reservation) Extend(totalBytes, marginBytes int64) bool {
	l := r.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	addedBytes := totalBytes - r.writtenBytes - r.remainingBytes
	if addedBytes <= 0 || r.isReleased {
		return true
	}
	if l.isLimited && addedBytes > l.spareBytes-l.reservedBytes-marginBytes {
		return false
	}
	r.remainingBytes += addedBytes
	l.reservedBytes += addedBytes
	return true
}

// RecordWritten records that byteCount more bytes occupy the volume, so that a measurement includes them.
func (r *Reservation) RecordWritten(byteCount int64) {
	l := r.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r.writtenBytes += byteCount
	coveredBytes := min(byteCount, r.remainingBytes)
	r.remainingBytes -= coveredBytes
	l.reservedBytes -= coveredBytes
	l.spareBytes -= coveredBytes
	l.writtenBytes += coveredBytes
}

// Release returns the space that has not been written. It may be repeated.
func (r *Reservation) Release() {
	l := r.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reservedBytes -= r.remainingBytes
	r.remainingBytes, r.isReleased = 0, true
}
