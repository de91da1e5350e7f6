package host

import (
	"reflect"
	"weak"
)

// usedMachine is the state machine of a stopped group. Only the restore of a snapshot makes it fit for another run.
type usedMachine struct {
	machine     MachineIdentity
	hasSnapshot bool
}

// MachineIdentity identifies a state machine without keeping it in memory. It is zero unless that is a pointer
// to state.
type MachineIdentity weak.Pointer[byte]

// IdentifyMachine returns the identity of the state machine in value.
func IdentifyMachine(value reflect.Value) MachineIdentity {
	if value.Kind() != reflect.Pointer || value.Type().Elem().Size() == 0 {
		return MachineIdentity{}
	}
	return MachineIdentity(weak.Make((*byte)(value.UnsafePointer())))
}

func (m MachineIdentity) isSameAs(other MachineIdentity) bool {
	return m == other && m != MachineIdentity{}
}
