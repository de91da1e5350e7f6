package diagnosis

import "errors"

// DrainSteps are the calls of a checked drain, on a local or a remote host.
type DrainSteps struct {
	CheckSafeToStop, Drain, Undrain func() error
	// WasDraining says that the host was drained before, and so stays drained after a failure.
	WasDraining bool
	// IsForced drains the host whatever the check says. The result is still that of the check.
	IsForced bool
}

// DrainHost returns nil if the host is drained and safe to stop. It checks before the drain, so that a refusal moves no
// leadership, and after it. Otherwise host A checks, host B checks, both drain, and both are told that it is safe. With
// the second check, the later of the two sees that the other is draining.
func DrainHost(steps DrainSteps) error {
	if !steps.IsForced {
		if err := steps.CheckSafeToStop(); err != nil {
			return err
		}
	}
	err := steps.Drain()
	if err == nil {
		err = steps.CheckSafeToStop()
	}
	if err != nil && !steps.IsForced && !steps.WasDraining {
		err = errors.Join(err, steps.Undrain())
	}
	return err
}
