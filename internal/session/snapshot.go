package session

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A snapshot's payload starts with the magic, one version byte and the 32-bit length of the table. The table and then
// the state machine's bytes follow. The table lists each client, least recently used first: its id, its window, and
// its used records, ended by the sequence number 0. A required application version comes last, after the client id 0.
const (
	headerMagic   = "trss"
	headerVersion = 1
	prefixBytes   = len(headerMagic) + 1 + 4
	// maxRecordBytes covers three varints and a checksum.
	maxRecordBytes = 3*binary.MaxVarintLen64 + 4
)

// EncodeHeader returns the bytes that precede the state machine's in a snapshot.
func (t *Table) EncodeHeader() []byte {
	buffer := append([]byte(headerMagic), headerVersion, 0, 0, 0, 0)
	for element := t.byLastUse.Front(); element != nil; element = element.Next() {
		c := element.Value.(*client)
		buffer = wire.AppendUvarint(wire.AppendFixed64(buffer, c.id), uint64(len(c.records)))
		for i := range c.records {
			if r := &c.records[i]; r.sequence != 0 {
				buffer = r.position.AppendTo(wire.AppendUvarint(buffer, r.sequence))
				buffer = binary.LittleEndian.AppendUint32(buffer, r.checksum)
			}
		}
		buffer = append(buffer, 0)
	}
	if t.requiredVersion != 0 {
		buffer = wire.AppendUvarint(wire.AppendFixed64(buffer, uint64(0)), t.requiredVersion)
	}
	binary.LittleEndian.PutUint32(buffer[prefixBytes-4:], uint32(len(buffer)-prefixBytes))
	return buffer
}

// ReadHeader replaces the content of t with the header at the start of reader, and consumes nothing after it. After an
// error, t must not be used until a ReadHeader has succeeded.
func (t *Table) ReadHeader(reader io.Reader) error {
	var prefix [prefixBytes]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return fmt.Errorf("read the session header: %w", err)
	}
	version, tableBytes := prefix[len(headerMagic)], binary.LittleEndian.Uint32(prefix[prefixBytes-4:])
	switch {
	case !bytes.HasPrefix(prefix[:], []byte(headerMagic)):
		return fmt.Errorf("the snapshot starts with %q, expected %q", prefix[:len(headerMagic)], headerMagic)
	case version != headerVersion:
		return fmt.Errorf("the session header has version %d, but this build reads only version %d", version, headerVersion)
	case tableBytes > Capacity*maxRecordBytes:
		return fmt.Errorf("the session table has %d bytes, above the limit of %d", tableBytes, Capacity*maxRecordBytes)
	}
	encoded := make([]byte, tableBytes)
	_, err := io.ReadFull(reader, encoded)
	if err == nil {
		err = t.decodeClients(encoded)
	}
	if err != nil {
		return fmt.Errorf("read the session table: %w", err)
	}
	return nil
}

func (t *Table) decodeClients(encoded []byte) error {
	t.ReleaseValues()
	*t = Table{Values: t.Values}
	d := wire.NewDecoder(encoded)
	for d.Len() > 0 {
		id := d.ReadFixed64()
		if id == 0 {
			t.requiredVersion = d.ReadUvarint()
			continue
		}
		window := d.ReadUvarint()
		if !isValidWindow(window) || !t.hasCapacityFor(window) || t.clients[id] != nil {
			return wire.ErrMalformed
		}
		c := t.addClient(id, window)
		for sequence := d.ReadUvarint(); sequence != 0; sequence = d.ReadUvarint() {
			*c.getRecord(sequence) = record{sequence: sequence, position: wire.DecodePosition(&d), checksum: d.ReadFixed32()}
		}
	}
	return d.Err()
}

// View is a state machine's snapshot together with the header that was encoded at the same index.
type View struct {
	Header []byte
	State  io.WriterTo
}

// WriteTo implements io.WriterTo.
func (v View) WriteTo(writer io.Writer) (int64, error) {
	headerBytes, err := writer.Write(v.Header)
	if err != nil {
		return int64(headerBytes), err
	}
	stateBytes, err := v.State.WriteTo(writer)
	return int64(headerBytes) + stateBytes, err
}

// Close closes State if it is an io.Closer.
func (v View) Close() error {
	if closer, isCloser := v.State.(io.Closer); isCloser {
		return closer.Close()
	}
	return nil
}
