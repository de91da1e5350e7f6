package main

import (
	"encoding/binary"
	"fmt"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// A command is its operation, the length of the key, the key and the value.
const (
	operationSet byte = iota
	operationAppend
)

func encodeCommand(operation byte, key string, value []byte) []byte {
	command := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(key)+len(value)), operation)
	return append(append(binary.AppendUvarint(command, uint64(len(key))), key...), value...)
}

func applyCommand(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
	keyLength, lengthBytes := binary.Uvarint(entry.Data[1:])
	content := entry.Data[1+lengthBytes:]
	switch entry.Data[0] {
	case operationSet:
		return nil, batch.Set(content[:keyLength], content[keyLength:])
	case operationAppend:
		return nil, batch.Merge(content[:keyLength], content[keyLength:])
	}
	return nil, fmt.Errorf("operation %d is unknown to this build", entry.Data[0])
}
