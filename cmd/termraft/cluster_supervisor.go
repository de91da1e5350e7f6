package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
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
		exitCause := "exit status 0"
		if err := s.runProcess(ctx, host, report); err != nil {
			exitCause = err.Error()
		}
		report(hostProcessEvent{state: hostProcessExited, exitCause: exitCause})
		select {
		case <-time.After(s.flags.restartDelay):
		case <-ctx.Done():
		}
	}
}

// runProcess runs the host until it exits, and reports hostProcessStarted once even if it cannot start.
func (s *clusterSupervisor) runProcess(ctx context.Context, host *clusterHost, report func(hostProcessEvent)) error {
	process, stdout, err := s.startProcess(ctx, host)
	if err != nil {
		report(hostProcessEvent{state: hostProcessStarted})
		return err
	}
	report(hostProcessEvent{state: hostProcessStarted, processID: process.Process.Pid})
	// The only output of `termraft serve` is the line that reports readiness.
	if _, err := bufio.NewReader(stdout).ReadString('\n'); err == nil {
		report(hostProcessEvent{state: hostProcessReady})
	}
	return process.Wait()
}

func (s *clusterSupervisor) startProcess(ctx context.Context, host *clusterHost) (*exec.Cmd, io.Reader, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	process := exec.CommandContext(ctx, executable, host.arguments...)
	process.Stderr = s.logOutput
	// In its own process group the host does not receive the terminal's Ctrl-C, which would look like a failure.
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	process.WaitDelay = 5*time.Second + 5*s.flags.electionTimeout // then SIGKILL
	// The pipe stays open until Wait returns or this process dies, even by SIGKILL; the host stops when it closes.
	if _, err := process.StdinPipe(); err != nil {
		return nil, nil, err
	}
	stdout, err := process.StdoutPipe()
	if err != nil {
		return nil, nil, err
	}
	return process, stdout, process.Start()
}
