package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
)

type hostProcessState uint8

const (
	hostProcessStarted hostProcessState = iota
	hostProcessReady
	hostProcessExited
)

// hostProcessEvent reports a change in the state of a host's process.
type hostProcessEvent struct {
	host      *clusterHost
	state     hostProcessState
	processID int
	exitCause string
}

// clusterSupervisor starts, restarts and stops the processes of `termraft cluster`.
type clusterSupervisor struct {
	flags             *clusterFlags
	hosts             []*clusterHost
	output, logOutput io.Writer
	events            chan hostProcessEvent
}

// runHosts returns after every process has exited. It initializes the cluster if isNew is set.
func (s *clusterSupervisor) runHosts(ctx context.Context, isNew bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var processes sync.WaitGroup
	defer processes.Wait()
	defer cancel()
	for _, host := range s.hosts {
		processes.Go(func() { s.superviseHost(ctx, host) })
	}
	initResult := make(chan error, 1)
	if isNew {
		processes.Go(func() { initResult <- s.initializeHosts(ctx) })
	}
	return s.handleEvents(ctx, initResult)
}

func (s *clusterSupervisor) initializeHosts(ctx context.Context) error {
	flags := adminFlags{timeout: defaultInitTimeout}
	for _, host := range s.hosts {
		flags.addresses = append(flags.addresses, host.httpAddress)
	}
	_, err := initializeCluster(ctx, flags)
	return err
}

// handleEvents reports the states of the hosts, until ctx is done or the cluster has failed.
func (s *clusterSupervisor) handleEvents(ctx context.Context, initResult <-chan error) error {
	runningCount, readyCount := 0, 0
	for {
		var event hostProcessEvent
		select {
		case <-ctx.Done():
			_, _ = fmt.Fprintf(s.output, "Stopping. Data stays in %s.\n", s.flags.dataDirectory)
			return nil
		case err := <-initResult:
			if err != nil && ctx.Err() == nil {
				return fmt.Errorf("initialize the cluster: %w", err)
			}
			continue
		case event = <-s.events:
		}
		host, isStarting := event.host, readyCount < len(s.hosts)
		switch {
		case event.state == hostProcessStarted:
			host.processID = event.processID
			runningCount++
		case event.state == hostProcessReady && isStarting:
			if readyCount++; readyCount == len(s.hosts) {
				printClusterUsage(s.output, s.flags, s.hosts)
			}
		case event.state == hostProcessReady:
			_, _ = fmt.Fprintf(s.output, "host %d is ready again, pid %d\n", host.id, host.processID)
		case isStarting:
			return fmt.Errorf("host %d exited during startup (%s)", host.id, event.exitCause)
		default:
			if runningCount--; runningCount == 0 {
				return fmt.Errorf("host %d (pid %d) exited (%s) and no host is running; "+
					"run the command again to restart from the data in %s",
					host.id, host.processID, event.exitCause, s.flags.dataDirectory)
			}
			_, _ = fmt.Fprintf(s.output,
				"host %d (pid %d) exited (%s); %d of %d hosts are running; restarting it in %v\n",
				host.id, host.processID, event.exitCause, runningCount, len(s.hosts), s.flags.restartDelay)
		}
	}
}

func (s *clusterSupervisor) superviseHost(ctx context.Context, host *clusterHost) {
	report := func(event hostProcessEvent) {
		event.host = host
		select {
		case s.events <- event:
		case <-ctx.Done():
		}
	}
	for ctx.Err() == nil {
		exitCause := s.runProcess(ctx, host, report)
		report(hostProcessEvent{state: hostProcessExited, exitCause: exitCause})
		select {
		case <-time.After(s.flags.restartDelay):
		case <-ctx.Done():
		}
	}
}

// runProcess runs the host and returns the cause of its exit. It reports hostProcessStarted even if it cannot start.
func (s *clusterSupervisor) runProcess(ctx context.Context, host *clusterHost, report func(hostProcessEvent)) string {
	readResult := make(chan error, 1)
	process, err := s.startProcess(host, func(output io.Reader) {
		// The only output of `termraft serve` is the line that reports readiness.
		_, err := bufio.NewReader(output).ReadString('\n')
		readResult <- err
	})
	if err != nil {
		report(hostProcessEvent{state: hostProcessStarted})
		return err.Error()
	}
	cancelStop := context.AfterFunc(ctx, func() {
		process.Stop(context.WithoutCancel(ctx), syscall.SIGTERM, 5*time.Second+5*s.flags.electionTimeout)
	})
	defer cancelStop()
	report(hostProcessEvent{state: hostProcessStarted, processID: process.Command.Process.Pid})
	if <-readResult == nil {
		report(hostProcessEvent{state: hostProcessReady})
	}
	<-process.Exited
	return process.Command.ProcessState.String()
}

func (s *clusterSupervisor) startProcess(host *clusterHost, readOutput func(io.Reader)) (*subprocess.Process, error) {
	command, err := subprocess.NewSelfCommand(host.arguments...)
	if err != nil {
		return nil, err
	}
	command.Env = slices.DeleteFunc(command.Environ(), isServeVariable) // they describe one host, not these five
	command.Stderr = s.logOutput
	// The pipe stays open until the host exits or this process dies, even by SIGKILL; the host stops when it closes.
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	return subprocess.Start(command, subprocess.Options{OutlivesParent: true, ReadOutput: readOutput})
}
