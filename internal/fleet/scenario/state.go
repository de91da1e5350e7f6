package scenario

import (
	"cmp"
	"fmt"
	"slices"
)

// Store selects where the hosts keep their state.
type Store string

// The stores.
const (
	StoreMemory Store = "memory"
	StorePebble Store = "pebble"
)

// State describes the objects that the groups hold from before time 0. The zero value is no objects.
type State struct {
	Store       Store `json:"store"`
	Objects     int   `json:"objects"`
	ObjectBytes int   `json:"object_bytes"`
}

// Class is a source of writes and reads of objects, with its own client processes, rates and figures.
type Class struct {
	Name string `json:"name"`
	// Groups is the number of groups that the class uses, from group 0.
	Groups int `json:"groups"`
	// Clients is the number of clients in the fleet. Each process has at least one.
	Clients int     `json:"clients,omitzero"`
	Phases  []Phase `json:"phases"`
}

// The numbers of the classes in a history. The load of Scenario.Phases is in the first two.
const (
	ClassRenewals = iota
	ClassTasks
	// FirstObjectClass is the number of Scenario.Classes[0].
	FirstObjectClass
)

const (
	maxObjects                     = 1_000_000_000
	minObjectBytes, maxObjectBytes = 32, 1 << 20
	maxClassCount                  = 16
)

// CountObjects returns the number of objects in group.
func (s *Scenario) CountObjects(group int) int {
	return (s.State.Objects + s.Groups - 1 - group) / s.Groups
}

// ListClassNames returns the names of the classes by number, or nil if the scenario has no Classes.
func (s *Scenario) ListClassNames() []string {
	if len(s.Classes) == 0 {
		return nil
	}
	names := []string{ClassRenewals: "renewals", ClassTasks: "tasks"}
	for _, class := range s.Classes {
		names = append(names, class.Name)
	}
	return names
}

// ListLoadClasses returns the classes that have processes of their own: ClassRenewals, whose processes send the tasks
// too, and the classes of objects.
func (s *Scenario) ListLoadClasses() []int {
	return selectIndexes(FirstObjectClass+len(s.Classes), func(class int) bool { return class != ClassTasks })
}

// SelectLoad returns a scenario whose phases and groups are those of class. It is only for deriving arrivals and rates.
func (s *Scenario) SelectLoad(class int) *Scenario {
	if class < FirstObjectClass {
		return s
	}
	selected := &s.Classes[class-FirstObjectClass]
	return &Scenario{Seed: s.Seed, Groups: selected.Groups, Phases: selected.Phases}
}

// CountSeparateClients returns the number of clients of class in the fleet, or 0 if each process has just one.
func (s *Scenario) CountSeparateClients(class int) int {
	switch {
	case class >= FirstObjectClass:
		return s.Classes[class-FirstObjectClass].Clients
	case s.Load == LoadWorkers:
		return s.Workers
	default:
		return 0
	}
}

func (s *Scenario) applyStateDefaults() {
	if s.State != (State{}) {
		s.State.Store = cmp.Or(s.State.Store, StoreMemory)
	}
	for index := range s.Classes {
		class := &s.Classes[index]
		class.Groups = cmp.Or(class.Groups, s.Groups)
		applyPhaseDefaults(class.Phases)
	}
}

func (s *Scenario) validateState(v *validator) {
	if s.State == (State{}) {
		v.require(len(s.Classes) == 0, "state", "absent", "classes need objects")
		return
	}
	requireOneOf(v, "state.store", s.State.Store, StoreMemory, StorePebble)
	requireRange(v, "state.objects", s.State.Objects, s.Groups, maxObjects)
	requireRange(v, "state.object_bytes", s.State.ObjectBytes, minObjectBytes, maxObjectBytes)
	v.require(s.Load != LoadEmbedded, "load", s.Load, `state needs "client" or "workers"`)
	v.require(s.State.Store != StorePebble || s.BallastBytes == 0, "ballast_bytes", s.BallastBytes,
		`must be 0 when state.store is "pebble"`)
	v.require(len(s.Classes) > 0 && s.Classes[0].Groups == s.Groups, "state", "present",
		"needs a first element of classes that uses all groups, because that class stores the objects")
}

func (s *Scenario) validateClasses(v *validator) {
	requireRange(v, "the length of classes", len(s.Classes), 0, maxClassCount)
	names := s.ListClassNames()
	for index, class := range s.Classes[:min(len(s.Classes), maxClassCount)] {
		v.prefix = fmt.Sprintf("classes[%d].", index)
		number := FirstObjectClass + index
		v.require(class.Name != "" && slices.Index(names, class.Name) == number, "name", fmt.Sprintf("%q", class.Name),
			fmt.Sprintf("must not be empty or one of %v", names[:number]))
		requireRange(v, "groups", class.Groups, 1, s.Groups)
		requireRange(v, "clients", class.Clients, 0, maxWorkers)
		validatePhases(v, class.Phases)
		duration := s.SelectLoad(number).GetDuration()
		v.require(duration <= s.GetDuration(), "phases", fmt.Sprintf("%v long", duration),
			fmt.Sprintf("must end within the %v of the scenario's phases", s.GetDuration()))
	}
}
