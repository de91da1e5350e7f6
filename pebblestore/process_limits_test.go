package pebblestore

import (
	"testing"
	"testing/fstest"
)

func TestMemoryLimitIsTheLeastOfTheMachineAndItsCgroups(t *testing.T) {
	const machine = "MemTotal:        1024 kB\nMemFree: 1 kB\n"
	for name, test := range map[string]struct {
		files    map[string]string
		expected int64
	}{
		"another system": {nil, 0},
		"machine":        {map[string]string{"proc/meminfo": machine}, 1 << 20},
		"parent cgroup": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "0::/a/b\n",
			"sys/fs/cgroup/a/b/memory.max": "max\n", "sys/fs/cgroup/a/memory.max": "5000\n",
		}, 5000},
		"container with cgroup v1": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "5:cpu:/docker/x\n4:memory:/docker/x\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "6000\n",
		}, 6000},
	} {
		root := fstest.MapFS{}
		for path, content := range test.files {
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		if actual := readMemoryLimit(root); actual != test.expected {
			t.Errorf("%s: the limit is %d, expected %d", name, actual, test.expected)
		}
	}
}
