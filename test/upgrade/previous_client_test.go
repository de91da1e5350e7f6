//go:build upgrade

package upgrade_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"syscall"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
)

// startClients starts the load of the working tree's client, and that of previousClient, which is a build of
// testdata/client. The result stops both, and reads every acknowledged task back.
func (c *cluster) startClients(previousClient string) (verifyTasks func()) {
	command := exec.Command(previousClient, fmt.Sprint("-groups=", groupCount))
	for _, h := range c.hosts {
		command.Args = append(command.Args, h.clientAddress)
	}
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	process, err := subprocess.Start(command, subprocess.Options{})
	require.NoError(c, err)
	c.Cleanup(process.Kill)
	verifyCurrentTasks := c.startLoad()
	return func() {
		verifyCurrentTasks()
		process.Stop(c.Context(), syscall.SIGTERM, commandTimeout)
		var taskCount int
		if _, err := fmt.Sscan(output.String(), &taskCount); err != nil || !command.ProcessState.Success() || taskCount == 0 {
			c.Fatalf("the client of the previous release ended with %v:\n%s", command.ProcessState, &output)
		}
		c.Logf("the client of the previous release has read back %d tasks", taskCount)
	}
}
