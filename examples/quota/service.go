package main

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

// quotas holds the remaining units of each tenant. Its commands are not idempotent: package remote applies each once.
type quotas struct {
	mutex     sync.RWMutex // Query runs concurrently with Apply
	remaining map[string]uint64
}

func newQuotas() *quotas { return &quotas{remaining: map[string]uint64{}} }

// Apply runs "grant TENANT UNITS" or "reserve TENANT UNITS", and returns the tenant's remaining units or an error.
func (q *quotas) Apply(entry termraft.Entry) any {
	var verb, tenant, number string
	_, scanErr := fmt.Sscanln(string(entry.Data), &verb, &tenant, &number)
	units, err := strconv.ParseUint(number, 10, 32)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case scanErr != nil || err != nil || verb != "grant" && verb != "reserve":
		return fmt.Errorf("the command is %.40q, expected grant or reserve, a tenant and a number", entry.Data)
	case verb == "grant":
		q.remaining[tenant] += units
	case q.remaining[tenant] < units:
		return fmt.Errorf("tenant %q has %d units, expected at least %d", tenant, q.remaining[tenant], units)
	default:
		q.remaining[tenant] -= units
	}
	return fmt.Sprint(q.remaining[tenant])
}

// Query answers "get TENANT".
func (q *quotas) Query(query []byte) (remote.Value, error) {
	q.mutex.RLock()
	defer q.mutex.RUnlock()
	return remote.Value{Data: fmt.Append(nil, q.remaining[strings.TrimPrefix(string(query), "get ")])}, nil
}

func (q *quotas) Snapshot() (io.WriterTo, error) {
	var buffer bytes.Buffer
	return &buffer, gob.NewEncoder(&buffer).Encode(q.remaining)
}

func (q *quotas) Restore(reader io.Reader) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	clear(q.remaining)
	return gob.NewDecoder(reader).Decode(&q.remaining)
}
