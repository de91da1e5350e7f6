package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/markdown"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

var machineNames = []string{"alpha", "beta", "gamma", "delta", "epsilon"}

// manualScenarios lists steps that follow the first start. A step is a heading of docs/operations.md or
// docs/recovery.md, "$ COMMAND", or a bound of the interval whose writes the manual allows to be lost.
var manualScenarios = map[string][]string{
	"certificates": {
		"Renew certificates", "Replace the authority", "Rolling upgrade", "Finalize an upgrade", "Replace a host",
		"Decommission a host",
	},
	"groups": {
		"Upgrade from an older release", "Create and destroy groups",
		"$ termraft groups create 31 --voters 3; termraft status --wait ready",
		"$ ssh gamma systemctl kill termraft; ssh gamma rm -r /var/lib/termraft; ssh gamma systemctl start termraft",
		"$ termraft status --wait ready --timeout 5s && false || test $? = 3", "Lost group",
	},
	"catalog": {
		"$ termraft groups pin --all-groups; peers=$peers,4=delta:7301,5=epsilon:7301",
		"$ termraft certs add-host --dir pki --id 4; termraft certs add-host --dir pki --id 5",
		"$ start_host 4 delta --join; start_host 5 epsilon --join",
		"$ termraft status --wait ready --address delta:7101,epsilon:7101",
		"$ termraft groups create 31 --voters 1,2,4; termraft groups create 32 --voters 1,2,5",
		"$ until termraft groups list | grep 'catalog *1,2,3,4,5 '; do ((SECONDS < 300)); sleep 0.1; done",
		"$ for m in gamma delta epsilon; do ssh $m systemctl kill termraft; done", "Lost catalog",
	},
	"disks": {
		"Lost disk", "Moved directory", "$ ssh gamma systemctl kill termraft",
		"$ export TERMRAFT_ADDRESS=alpha:7101,beta:7101", "Replace a host", "Decommission a host",
	},
	"one survivor": {
		beginLoss, "$ termraft status --wait ready", "$ for m in beta gamma; do ssh $m systemctl kill termraft; done",
		endLoss, "One survivor", "Move to a new address",
	},
	"several survivors": {
		"Add hosts", "Change the number of voters", beginLoss, "$ termraft status --wait ready",
		"$ for m in gamma delta epsilon; do ssh $m systemctl kill termraft; done", endLoss, "Several survivors",
	},
	"zone": {
		"Add hosts", "Move a group by hand", "$ termraft rebalance",
		"$ for m in delta epsilon; do ssh $m systemctl kill termraft; done",
		"$ until termraft rebalance --dry-run 2>&1 | grep 'silent at once'; do ((SECONDS < 300)); sleep 0.1; done",
		"Lost zone",
	},
	"one group": {
		beginLoss, "Backup", "Restore one group", endLoss,
		"$ termraft groups create 31 --voters 1; termraft status --wait ready; group=31 index=2", "A panic in Apply",
		"$ index=4", "Drop the entry", "A diverged replica",
	},
	"backup": {
		beginLoss, "Backup", "$ for m in alpha beta gamma; do ssh $m systemctl kill termraft; done", endLoss, "Restore",
		"Add a read replica", "$ termraft members list --group 1 | grep -E '4 \\(non-voter[,)]'",
	},
}

const (
	beginLoss        = "begin loss"
	endLoss          = "end loss"
	manualGroupCount = 30
	writerCount      = 4
)

func TestOperationsManualLosesNoAcknowledgedTask(t *testing.T) {
	t.Parallel()
	runbooks := map[string]string{}
	for _, path := range []string{"../../docs/operations.md", "../../docs/recovery.md"} {
		page, err := markdown.ReadPage(path)
		require.NoError(t, err)
		for _, block := range page.Blocks {
			runbooks[block.Heading] += block.Code
		}
	}
	coveredSteps := []string{"Set up a cluster", "First start"}
	for name, steps := range manualScenarios {
		coveredSteps = append(coveredSteps, steps...)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runManualScenario(t, runbooks, steps)
		})
	}
	for heading := range runbooks {
		if !slices.Contains(coveredSteps, heading) {
			t.Errorf("no scenario runs the runbook %q", heading)
		}
	}
}

func runManualScenario(t *testing.T, runbooks map[string]string, steps []string) {
	directory, addresses := t.TempDir(), reserveAddresses(t)
	shell := startOperatorShell(t, directory, addresses)
	shell.runScript(runbooks["Set up a cluster"] + runbooks["First start"])
	load := &taskLoad{certificateDirectory: filepath.Join(directory, "pki"), addresses: addresses[:len(machineNames)]}
	ctx, stopLoad := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopLoad()
	for range writerCount {
		writers.Go(func() { load.submitTasks(ctx) })
	}
	// A task may be lost if it was acknowledged after the first lossStart tasks, and submitted no later than lossEnd.
	lossStart, lossEnd := math.MaxInt, int64(0)
	for index, step := range steps {
		if step == endLoss {
			lossEnd = load.lastTask.Load()
			continue
		}
		// No task can commit between the loss of a majority and its repair.
		if index == 0 || steps[index-1] != endLoss {
			load.waitForProgress(t, step)
		}
		switch command, isCommand := strings.CutPrefix(step, "$ "); {
		case step == beginLoss:
			lossStart = len(load.getAcknowledged())
		case isCommand:
			shell.runScript(command)
		case runbooks[step] == "":
			t.Fatalf("the manual has no runbook %q", step)
		default:
			shell.runScript(runbooks[step])
		}
	}
	load.waitForProgress(t, "the end")
	stopLoad()
	writers.Wait()

	client, acknowledged := load.newClient(), load.getAcknowledged()
	defer client.CloseIdleConnections()
	var readers errgroup.Group
	readers.SetLimit(writerCount)
	for index, task := range acknowledged {
		if index < lossStart || task > lossEnd {
			readers.Go(func() error { return load.callAnyHost(t.Context(), client, http.MethodGet, task) })
		}
	}
	require.NoError(t, readers.Wait())
	t.Logf("%d of %d tasks were acknowledged", len(acknowledged), load.lastTask.Load())
}

// operatorShell is one `bash -e` process, in which runbooks share their variables.
type operatorShell struct {
	*backgroundProcess
	input       io.Writer
	scriptCount int
}

func startOperatorShell(t *testing.T, directory string, addresses []string) *operatorShell {
	var addressScript strings.Builder
	for index, name := range machineNames {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, name, "etc/termraft"), 0o700))
		for kind, port := range []int{7101, 7201, 7301} {
			fmt.Fprintf(&addressScript, "s/%s:%d/%s/g;", name, port, addresses[kind*len(machineNames)+index])
		}
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	definitions, err := os.ReadFile("testdata/machines.sh")
	require.NoError(t, err)
	hostInput, hostInputWriter, err := os.Pipe()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "bash", "-e")
	command.Dir, command.ExtraFiles = directory, []*os.File{hostInput}
	command.Env = append(getChildEnvironment(),
		"TERMRAFT_BINARY="+executable, "MACHINE_ROOT="+directory, "ADDRESS_SCRIPT="+addressScript.String())
	input, err := command.StdinPipe()
	require.NoError(t, err)
	shell := &operatorShell{backgroundProcess: startProcess(t, command), input: input}
	require.NoError(t, hostInput.Close())
	t.Cleanup(func() {
		require.NoError(t, hostInputWriter.Close())
		for _, name := range machineNames {
			waitUntil(t, name+" has stopped", func() bool {
				_, startErr := os.Stat(filepath.Join(directory, name, "pid"))
				_, exitErr := os.Stat(filepath.Join(directory, name, "exited"))
				return startErr != nil || exitErr == nil
			})
			if log, err := os.ReadFile(filepath.Join(directory, name, "log")); err == nil && t.Failed() {
				t.Logf("log of %s:\n%s", name, log)
			}
		}
	})
	shell.runScript(string(definitions))
	return shell
}

func (s *operatorShell) runScript(script string) {
	s.t.Helper()
	s.scriptCount++
	marker := fmt.Sprintf("script %d has ended", s.scriptCount)
	_, err := fmt.Fprintf(s.input, "{ :\n%s\n} </dev/null\necho %s\n", script, marker)
	require.NoError(s.t, err)
	// Every command of a runbook has its own timeout.
	for !strings.Contains(s.getOutput(), marker) {
		select {
		case <-s.Exited:
			s.t.Fatalf("this script failed:\n%s", script)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func TestOperatorShellFailsIfItCannotWriteThePIDFile(t *testing.T) {
	definitions, err := os.ReadFile("testdata/machines.sh")
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "bash", "-ec",
		string(definitions)+"file_timeout_seconds=1; ln -s missing/pid pid; systemctl start termraft")
	command.Dir = t.TempDir()
	shell := startProcess(t, command)
	shell.waitForExit(1)
	shell.waitForOutput("pid was not written")
}

// taskLoad submits tasks over HTTPS with the operator's current certificate.
type taskLoad struct {
	certificateDirectory string
	addresses            []string
	lastTask             atomic.Int64
	mutex                sync.Mutex
	acknowledged         []int64
}

func (l *taskLoad) newClient() *http.Client {
	// The files are invalid while a runbook replaces them. Calls then fail, until the next client.
	config, _ := certs.LoadTLSConfig(certs.LocateFiles(l.certificateDirectory, "operator"))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: writerCount}}
}

func (l *taskLoad) submitTasks(ctx context.Context) {
	for ctx.Err() == nil {
		client := l.newClient()
		for range 100 {
			time.Sleep(10 * time.Millisecond)
			task := l.lastTask.Add(1)
			if l.callAnyHost(ctx, client, http.MethodPut, task) != nil {
				break
			}
			l.mutex.Lock()
			l.acknowledged = append(l.acknowledged, task)
			l.mutex.Unlock()
		}
		client.CloseIdleConnections()
	}
}

// callAnyHost tries the hosts, starting at one that depends on task, until one answers with 200. A host that knows that
// the task does not exist ends the search.
func (l *taskLoad) callAnyHost(ctx context.Context, client *http.Client, method string, task int64) (err error) {
	for offset := range l.addresses {
		address := l.addresses[(int(task/manualGroupCount)+offset)%len(l.addresses)]
		url := fmt.Sprintf("https://%s/v1/groups/%d/tasks/task-%d?lease_clock=0", address, 1+task%manualGroupCount, task)
		request, _ := http.NewRequestWithContext(ctx, method, url, nil)
		var response *http.Response
		if response, err = sendWithLeaseClock(client, request); err != nil {
			continue
		}
		body, readErr := io.ReadAll(response.Body)
		if err = cmp.Or(readErr, response.Body.Close()); response.StatusCode == http.StatusOK {
			return nil
		}
		err = cmp.Or(err, fmt.Errorf("%s %s: %s: %s", method, url, response.Status, body))
		if strings.Contains(string(body), "task_not_found") {
			break
		}
	}
	return err
}

func (l *taskLoad) getAcknowledged() []int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.acknowledged
}

func (l *taskLoad) waitForProgress(t *testing.T, nextStep string) {
	expectedCount := len(l.getAcknowledged()) + manualGroupCount
	waitUntil(t, "tasks commit before "+nextStep, func() bool { return len(l.getAcknowledged()) >= expectedCount })
}
