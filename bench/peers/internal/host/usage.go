//go:build linux

package host

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"runtime/trace"
	"time"

	"golang.org/x/sys/unix"
)

// ProfileNames lists the valid elements of Settings.Profiles.
var ProfileNames = []string{"cpu", "heap", "mutex", "block", "trace"}

// Usage is the resource consumption of a host process, harness included, between the warm-up and the end of the load.
type Usage struct {
	UserSeconds     float64
	SystemSeconds   float64
	ContextSwitches float64
	Allocations     float64
	AllocatedBytes  float64
	CollectionCount float64
	WrittenBytes    float64
	// LoopSeconds is the working time of the event loop, or 0 if the system does not measure it.
	LoopSeconds float64
	// DeviceBytes and DeviceOperations are the writes to the emulated volume.
	DeviceBytes, DeviceOperations float64
	// MachineSeconds is the CPU time of all processes on the machine.
	MachineSeconds float64
	// PeakResidentBytes covers the whole life of the process until the end of the load.
	PeakResidentBytes float64
}

// measureUsage sleeps for the duration of the load, and writes the requested profiles of that interval.
func (s *Service) measureUsage() (usage Usage, err error) {
	settings := s.settings
	for _, name := range settings.Profiles {
		stopProfile, startErr := startProfile(name, settings.ProfilePrefix+name)
		if startErr != nil {
			return Usage{}, startErr
		}
		defer func() { err = errors.Join(err, stopProfile()) }()
	}
	before, beforeErr := s.readUsage()
	time.Sleep(settings.Load.Duration)
	usage, err = s.readUsage()
	usage.LoopSeconds -= before.LoopSeconds
	usage.DeviceBytes -= before.DeviceBytes
	usage.DeviceOperations -= before.DeviceOperations
	usage.UserSeconds -= before.UserSeconds
	usage.SystemSeconds -= before.SystemSeconds
	usage.ContextSwitches -= before.ContextSwitches
	usage.Allocations -= before.Allocations
	usage.AllocatedBytes -= before.AllocatedBytes
	usage.CollectionCount -= before.CollectionCount
	usage.WrittenBytes -= before.WrittenBytes
	usage.MachineSeconds -= before.MachineSeconds
	return usage, errors.Join(beforeErr, err)
}

// readUsage returns the totals since the start of the process.
func (s *Service) readUsage() (Usage, error) {
	usage, err := readProcessUsage()
	if s.getLoopTime != nil {
		usage.LoopSeconds = s.getLoopTime().Seconds()
	}
	if s.device != nil {
		statistics := s.device.GetStatistics()
		usage.DeviceBytes, usage.DeviceOperations = float64(statistics.WrittenBytes), float64(statistics.OperationCount)
	}
	return usage, err
}

func readProcessUsage() (Usage, error) {
	var resources unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &resources); err != nil {
		return Usage{}, fmt.Errorf("getrusage: %w", err)
	}
	// Rusage.Maxrss would include the parent's memory at the time of the fork.
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		return Usage{}, err
	}
	var peakKiB float64
	_, value, _ := bytes.Cut(status, []byte("VmHWM:"))
	if _, err := fmt.Sscan(string(value), &peakKiB); err != nil {
		return Usage{}, fmt.Errorf("parse VmHWM in /proc/self/status: %w", err)
	}
	machineSeconds, err := readMachineSeconds()
	if err != nil {
		return Usage{}, err
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/tiny/allocs:objects"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	return Usage{
		UserSeconds:       time.Duration(resources.Utime.Nano()).Seconds(),
		SystemSeconds:     time.Duration(resources.Stime.Nano()).Seconds(),
		ContextSwitches:   float64(resources.Nvcsw + resources.Nivcsw),
		Allocations:       float64(samples[0].Value.Uint64() + samples[1].Value.Uint64()),
		AllocatedBytes:    float64(samples[2].Value.Uint64()),
		CollectionCount:   float64(samples[3].Value.Uint64()),
		WrittenBytes:      float64(resources.Oublock) * 512,
		MachineSeconds:    machineSeconds,
		PeakResidentBytes: peakKiB * 1024,
	}, nil
}

func readMachineSeconds() (float64, error) {
	const ticksPerSecond = 100
	statistics, err := os.ReadFile("/proc/stat")
	if err != nil {
		return 0, err
	}
	var user, nice, system, idle, waiting, interrupt, softInterrupt float64
	_, err = fmt.Sscanf(string(statistics), "cpu %f %f %f %f %f %f %f",
		&user, &nice, &system, &idle, &waiting, &interrupt, &softInterrupt)
	if err != nil {
		return 0, fmt.Errorf("parse /proc/stat: %w", err)
	}
	return (user + nice + system + interrupt + softInterrupt) / ticksPerSecond, nil
}

// startProfile starts the named profile, and returns the function that completes its file.
func startProfile(name, path string) (stopProfile func() error, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	switch name {
	case "cpu":
		return func() error { pprof.StopCPUProfile(); return file.Close() }, pprof.StartCPUProfile(file)
	case "trace":
		return func() error { trace.Stop(); return file.Close() }, trace.Start(file)
	case "mutex":
		runtime.SetMutexProfileFraction(10)
	case "block":
		runtime.SetBlockProfileRate(int(100 * time.Microsecond))
	}
	return func() error { return errors.Join(pprof.Lookup(name).WriteTo(file, 0), file.Close()) }, nil
}
