package host

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"unsafe"
	"weak"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// MachineIdentity identifies a state machine without keeping it in memory. Copies of a value that is no pointer share
// the state to which they refer, so they have one identity. The zero value identifies nothing.
type MachineIdentity struct {
	// content has the types and scalars of the value, and marks the position of each of references.
	content    string
	references []weak.Pointer[byte]
	isValue    bool // and no pointer
}

// IdentifyMachine returns the identity of the state machine in value.
func IdentifyMachine(value reflect.Value) (m MachineIdentity) {
	if value.Kind() == reflect.Pointer && value.Type().Elem().Size() > 0 {
		m.addReference(value.UnsafePointer()) // without the type, because a struct may embed the state machine
	} else {
		m.isValue = true
		m.addDynamicValue(value)
	}
	return m
}

func (m *MachineIdentity) addDynamicValue(value reflect.Value) {
	m.content += fmt.Sprintf("%p:", value.Type())
	addressable := reflect.New(value.Type()).Elem()
	addressable.Set(value)
	m.addValue(addressable)
}

// addValue adds what a copy of the addressable value would have in common with it.
func (m *MachineIdentity) addValue(value reflect.Value) {
	address := value.Addr().UnsafePointer()
	switch value.Kind() {
	case reflect.Struct:
		for i := range value.NumField() {
			m.addValue(value.Field(i))
		}
	case reflect.Array:
		for i := range value.Len() {
			m.addValue(value.Index(i))
		}
	case reflect.Interface:
		if value.IsNil() {
			m.content += "nil,"
		} else { // NewAt permits the copy of an unexported field
			m.addDynamicValue(reflect.NewAt(value.Type(), address).Elem().Elem())
		}
	case reflect.Pointer, reflect.UnsafePointer, reflect.Map, reflect.Chan, reflect.Slice, reflect.Func:
		// Each begins with a pointer. Value.UnsafePointer would give a function's code instead of its closure.
		if value.Kind() != reflect.Pointer || value.Type().Elem().Size() > 0 {
			m.addReference(*(*unsafe.Pointer)(address))
		}
	default:
		m.content += fmt.Sprintf("%#v,", value)
	}
}

func (m *MachineIdentity) addReference(address unsafe.Pointer) {
	// For nil, read-only or foreign memory, AddCleanup panics and weak.Make would end the process.
	err := guard.Call(func() error {
		runtime.AddCleanup((*byte)(address), func(int) {}, 0).Stop()
		return nil
	})
	if err != nil {
		m.content += fmt.Sprintf("%p,", address)
		return
	}
	m.content += "reference,"
	m.references = append(m.references, weak.Make((*byte)(address)))
}

func (m MachineIdentity) isSameAs(other MachineIdentity) bool {
	return m.content != "" && m.content == other.content && slices.Equal(m.references, other.references)
}

// getPointers returns the memory to which the state machine refers, or nil once any of it has been collected.
func (m MachineIdentity) getPointers() (pointers []*byte) {
	for _, reference := range m.references {
		pointer := reference.Value()
		if pointer == nil {
			return nil
		}
		pointers = append(pointers, pointer)
	}
	return pointers
}
