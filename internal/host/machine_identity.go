package host

import (
	"reflect"
	"weak"
)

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

// getPointer returns nil once the state machine has been collected, and for the zero identity.
func (m MachineIdentity) getPointer() *byte { return weak.Pointer[byte](m).Value() }
