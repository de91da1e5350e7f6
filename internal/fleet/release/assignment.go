package release

// Assignment is scheduler.Assignment without its spec.
type Assignment struct {
	Worker, Task string
	Attempt      uint64
	IsEnded      bool
}
