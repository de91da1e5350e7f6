package objects

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

const testGroup = 7

func applyCommand(t *testing.T, store Store, index uint64, command []byte) Result {
	t.Helper()
	result, err := ApplyCommand(store, testGroup, termraft.Entry{Index: index, Data: command})
	if err != nil || !IsCommand(command) {
		t.Fatalf("entry %d has the error %v, and IsCommand is %v", index, err, IsCommand(command))
	}
	return result
}

func encodeModify(key uint32, dataBytes int) []byte {
	return append(AppendModify(nil, key), bytes.Repeat([]byte{1, 2, 3}, dataBytes/3)...)
}

func TestWritesSurviveARepeatedCreateAndASnapshot(t *testing.T) {
	var store, restored MemoryStore
	create := AppendCreate(nil, testGroup, 2, 3, 100)
	applyCommand(t, &store, 1, create)
	initial, _ := store.GetObject(3)
	applyCommand(t, &store, 5, encodeModify(3, 999))
	applyCommand(t, &store, 6, create)
	snapshot := store.TakeSnapshot()
	if result := applyCommand(t, &store, 9, encodeModify(3, 9)); result != (Result{ModifiedVersion: 5}) {
		t.Errorf("the second write has the result %+v, expected the modified version 5", result)
	}
	var encoded bytes.Buffer
	if count, err := snapshot.WriteTo(&encoded); err != nil || count != int64(encoded.Len()) {
		t.Fatalf("WriteTo returned %d and %v for %d bytes", count, err, encoded.Len())
	}
	encoded.WriteString("rest")
	if err := restored.RestoreSnapshot(&encoded); err != nil || encoded.String() != "rest" {
		t.Fatalf("RestoreSnapshot returned %v and left %q", err, &encoded)
	}
	object, _ := AnswerQuery(&restored, AppendQuery(nil, 3))
	if version, err := VerifyObject(object, testGroup, 3); version != 5 || bytes.Equal(object[bodyOffset:], initial[bodyOffset:]) {
		t.Errorf("the restored object has version %d and the error %v, expected version 5 and a modified body", version, err)
	}
	if absent, _ := restored.GetObject(0); absent != nil {
		t.Errorf("object 0 is %v, expected nil", absent)
	}
}

func TestWriteReportsAWrongObject(t *testing.T) {
	createObject := func(group termraft.GroupID, key uint32) []byte {
		return AppendCreate(nil, group, key, 1, 100)[commandHeaderBytes+4:]
	}
	flipped := slices.Clone(createObject(testGroup, 0))
	flipped[99] ^= 1
	for name, object := range map[string][]byte{
		"missing": nil, "flipped bit": flipped, "truncated": createObject(testGroup, 0)[:99],
		"another key": createObject(testGroup, 1), "another group": createObject(testGroup+1, 0),
	} {
		if result := applyCommand(t, &MemoryStore{objects: [][]byte{object}}, 1, encodeModify(0, 9)); result.Damage == nil {
			t.Errorf("%s: the write reported no damage", name)
		}
	}
}
