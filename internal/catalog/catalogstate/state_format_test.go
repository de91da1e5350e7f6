package catalogstate

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"reflect"
	"testing"
)

var (
	//go:embed testdata/snapshot.gob
	storedSnapshot []byte
	//go:embed testdata/snapshot_record.json
	storedRecord []byte
)

// gob silently drops a field that was renamed, so every field of the stored record is set.
func TestStoredSnapshotKeepsEveryField(t *testing.T) {
	var expected GroupRecord
	if err := json.Unmarshal(storedRecord, &expected); err != nil {
		t.Fatal(err)
	}
	state := NewState(func() {})
	if err := state.Restore(bytes.NewReader(storedSnapshot)); err != nil {
		t.Fatal(err)
	}
	if actual := state.getGroup(expected.ID); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the restored record is %+v, expected %+v", actual, expected)
	}
}
