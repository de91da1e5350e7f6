// Package objects is the large state of a fleet's groups: objects of a fixed size, which each write reads, modifies and
// stores again. An object starts with a checksum of its group, its key and its other bytes, and with its version, which is
// the index of its latest write. So a client can verify the content of every answer, and the history checker its version.
package objects

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/lorimer-scheduling/termraft"
)

// The first byte of a command. No command of the scheduler starts with one of these.
const (
	createTag = 0xf0 // followed by the first key, the size of an object, and the objects
	modifyTag = 0xf1 // followed by the key and the data, which starts with the request id
)

const (
	keyBytes           = 4
	commandHeaderBytes = 1 + keyBytes
	// The offsets in an object, whose checksum is at 0.
	versionOffset, bodyOffset = 4, 12
)

var (
	order         = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Reader reads the objects of one group.
type Reader interface {
	// GetObject returns nil if key has no object. The caller must not modify the result.
	GetObject(key uint32) ([]byte, error)
}

// Store holds the objects of one group.
type Store interface {
	// CopyObject is Reader.GetObject, except that the caller owns the result.
	CopyObject(key uint32) ([]byte, error)
	// SetObject may retain object.
	SetObject(key uint32, object []byte) error
}

// Result is the value of an applied command.
type Result struct {
	// ModifiedVersion is the version that the object had before.
	ModifiedVersion uint64
	// Damage is not nil if the stored object was missing or had a wrong checksum. The command then had no effect.
	Damage error
}

// IsCommand distinguishes the commands of this package from those of the scheduler.
func IsCommand(data []byte) bool {
	return len(data) >= commandHeaderBytes+8 && (data[0] == createTag || data[0] == modifyTag)
}

// AppendCreate appends a command that creates count objects of version 0 from firstKey on, unless they exist. Their
// content is incompressible, and depends only on the arguments.
func AppendCreate(buffer []byte, group termraft.GroupID, firstKey uint32, count, objectBytes int) []byte {
	buffer = order.AppendUint32(order.AppendUint32(append(buffer, createTag), firstKey), uint32(objectBytes))
	var seed [32]byte
	order.PutUint64(seed[:], uint64(group)<<32|uint64(firstKey))
	random, object := rand.NewChaCha8(seed), make([]byte, objectBytes)
	for index := range uint32(count) {
		_, _ = random.Read(object)
		writeHeader(object, group, firstKey+index, 0)
		buffer = append(buffer, object...)
	}
	return buffer
}

// AppendModify appends the start of a command that modifies the object of key. The caller appends the data: a request
// id of 8 bytes in little-endian order, and any further bytes.
func AppendModify(buffer []byte, key uint32) []byte {
	return AppendQuery(append(buffer, modifyTag), key)
}

// AppendQuery appends the query for the object of key.
func AppendQuery(buffer []byte, key uint32) []byte { return order.AppendUint32(buffer, key) }

// AnswerQuery returns the object that query names, or nil.
func AnswerQuery(reader Reader, query []byte) ([]byte, error) {
	if len(query) != keyBytes {
		return nil, fmt.Errorf("the query has %d bytes, expected %d", len(query), keyBytes)
	}
	return reader.GetObject(order.Uint32(query))
}

// GetRequestID returns the request id of command, or 0 if it creates objects.
func GetRequestID(command []byte) uint64 {
	if command[0] == createTag {
		return 0
	}
	return order.Uint64(command[commandHeaderBytes:])
}

// ApplyCommand applies an entry for which IsCommand holds. The error is that of store.
func ApplyCommand(store Store, group termraft.GroupID, entry termraft.Entry) (Result, error) {
	key, data := order.Uint32(entry.Data[1:]), entry.Data[commandHeaderBytes:]
	object, err := store.CopyObject(key)
	switch isCreate := entry.Data[0] == createTag; {
	case err != nil, isCreate && object != nil:
		return Result{}, err
	case isCreate:
		return Result{}, createObjects(store, key, data[4:], int(order.Uint32(data)))
	}
	var result Result
	if result.ModifiedVersion, result.Damage = VerifyObject(object, group, key); result.Damage == nil {
		body := object[bodyOffset:]
		for offset := entry.Index % uint64(len(body)); len(data) > 0; offset = 0 {
			data = data[subtle.XORBytes(body[offset:], body[offset:], data):]
		}
		writeHeader(object, group, key, entry.Index)
		err = store.SetObject(key, object)
	}
	return result, err
}

func createObjects(store Store, key uint32, content []byte, objectBytes int) error {
	for object := range slices.Chunk(content, objectBytes) {
		if err := store.SetObject(key, slices.Clone(object)); err != nil {
			return err
		}
		key++
	}
	return nil
}

func computeChecksum(object []byte, group termraft.GroupID, key uint32) uint32 {
	return crc32.Update(uint32(group)*0x9e3779b1+key, checksumTable, object[versionOffset:])
}

func writeHeader(object []byte, group termraft.GroupID, key uint32, version uint64) {
	order.PutUint64(object[versionOffset:], version)
	order.PutUint32(object, computeChecksum(object, group, key))
}

// VerifyObject returns the version of object, or an error unless it is an undamaged object of group and key.
func VerifyObject(object []byte, group termraft.GroupID, key uint32) (version uint64, err error) {
	if len(object) <= bodyOffset {
		return 0, fmt.Errorf("object %d of group id %d is missing: it has %d bytes", key, group, len(object))
	}
	if stored, computed := order.Uint32(object), computeChecksum(object, group, key); stored != computed {
		return 0, fmt.Errorf("object %d of group id %d has the checksum %08x, expected %08x", key, group, stored, computed)
	}
	return order.Uint64(object[versionOffset:]), nil
}
