package cpuload

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestIdleTimeCountsOnlyPermittedCores(t *testing.T) {
	stat := "cpu  9 9 9 9 9 9 9\ncpu0 7 1000 7 1000 1000 7 7\ncpu1 7 1 7 20 300 7 7\ncpu10 7 0 7 4000 0 7 7\nintr" +
		strings.Repeat(" 0", 10000)
	var cores unix.CPUSet
	cores.Set(1)
	cores.Set(10)
	var reader counterReader
	if idle := reader.sumIdleTime(strings.NewReader(stat), &cores); idle != 4321*statUnit {
		t.Errorf("the idle time is %v, expected %v", idle, 4321*statUnit)
	}
}
