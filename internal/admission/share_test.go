package admission

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

func chargeCopy(quota *GroupQuota, template *request.Request) *request.Request {
	call := &request.Request{
		Data: template.Data, Fence: template.Fence, Priority: template.Priority, Caller: template.Caller,
	}
	if !quota.Charge(call, false) {
		return nil
	}
	return call
}

// fillQuota charges copies of template until one is refused, and returns the others.
func fillQuota(quota *GroupQuota, template *request.Request) (charged []*request.Request) {
	for call := chargeCopy(quota, template); call != nil; call = chargeCopy(quota, template) {
		charged = append(charged, call)
	}
	return charged
}

func TestGroupLimitRefusesItsLargestCallerFirst(t *testing.T) {
	const limitBytes = 1 << 20
	for _, floodBytes := range []int{0, 4 << 10, 8 << 20} {
		quota := GroupQuota{Host: &HostQuota{LimitBytes: 256 << 20}}
		flood := &request.Request{Caller: 1, Data: make([]byte, floodBytes)}
		earlier := chargeCopy(&quota, &request.Request{Caller: 1, Data: make([]byte, 8*limitBytes)})
		quota.SetLimit(limitBytes)
		calls := fillQuota(&quota, flood)
		light := fillQuota(&quota, &request.Request{})
		if size := len(light) * request.GetSize(nil); size < limitBytes/2 || size > limitBytes {
			t.Errorf("beside calls of %d bytes, another caller got %d bytes, expected half of %d", floodBytes, size, limitBytes)
		}
		if chargeCopy(&quota, flood) != nil {
			t.Errorf("the flood of %d bytes was admitted beyond its share", floodBytes)
		}
		for _, call := range append(append(calls, light...), earlier) {
			call.Abort(request.ErrClosed)
		}
		if level := quota.shares.Load().levels[request.PriorityNormal]; level.totalBytes != 0 || len(level.callerBytes) != 0 {
			t.Errorf("the shares are %+v after all calls have ended, expected none", level)
		}
	}
}

func TestManyCallersStayNearTheGroupLimit(t *testing.T) {
	const limitBytes = 64 << 10
	quota := GroupQuota{Host: &HostQuota{LimitBytes: 256 << 20}}
	quota.SetLimit(limitBytes)
	for caller := range request.CallerID(10_000) {
		chargeCopy(&quota, &request.Request{Caller: caller})
	}
	if bytes := quota.Host.Bytes.Load(); bytes < limitBytes || bytes > 2*limitBytes {
		t.Errorf("10,000 callers hold %d bytes, expected about %d", bytes, limitBytes)
	}
}

func TestIntakeLimitRefusesItsLargestGroupFirst(t *testing.T) {
	const limitBytes = 1 << 20
	host := &HostQuota{LimitBytes: 256 << 20}
	groups := make([]GroupQuota, 300)
	for i := range groups {
		groups[i].Host = host
	}
	host.GroupCount.Store(int64(len(groups)))
	host.setIntakeLimit(limitBytes)
	fillQuota(&groups[0], &request.Request{})
	for i := 1; i < len(groups); i++ {
		if chargeCopy(&groups[i], &request.Request{}) == nil {
			t.Fatalf("the first call of group %d was refused beside a flood", i)
		}
	}
	for i := range groups {
		fillQuota(&groups[i], &request.Request{})
	}
	if bytes := host.Bytes.Load(); bytes > 9*limitBytes/4 {
		t.Errorf("the groups hold %d bytes, expected about twice %d at most", bytes, limitBytes)
	}
}

func TestEveryLimitReservesRoomForHighPriorities(t *testing.T) {
	for name, setLimit := range map[string]func(*GroupQuota){
		"memory": func(*GroupQuota) {},
		"group":  func(q *GroupQuota) { q.SetLimit(1) },
		"intake": func(q *GroupQuota) { q.Host.setIntakeLimit(8 << 10) },
	} {
		for _, high := range []*request.Request{{Priority: request.PriorityHigh}, {Fence: 1, Priority: request.PriorityLow}} {
			quota := GroupQuota{Host: &HostQuota{LimitBytes: 4 << 20}}
			setLimit(&quota)
			fillQuota(&quota, &request.Request{})
			fillQuota(&quota, &request.Request{Priority: request.PriorityLow})
			if count := len(fillQuota(&quota, high)); count < 10 || quota.Host.Bytes.Load() > 4<<20 {
				t.Errorf("the %s limit admitted %d calls with fence %d, and %d bytes in all; expected at least 10, within 4 MiB",
					name, count, high.Fence, quota.Host.Bytes.Load())
			}
		}
	}
}

func TestIntakeLimitRefusesTheLargestCallerOfAGroupFirst(t *testing.T) {
	const limitBytes = 1 << 20
	host := &HostQuota{LimitBytes: 256 << 20}
	host.GroupCount.Store(300)
	flooded, other := GroupQuota{Host: host}, GroupQuota{Host: host}
	flooded.SetLimit(4 * limitBytes)
	host.setIntakeLimit(limitBytes)
	fillQuota(&flooded, &request.Request{Caller: 1})
	if count := len(fillQuota(&flooded, &request.Request{Caller: 2})); count < 100 {
		t.Errorf("a second caller was refused after %d calls, expected at least 100", count)
	}
	for caller := range request.CallerID(1000) {
		fillQuota(&flooded, &request.Request{Caller: caller})
	}
	if count := len(fillQuota(&other, &request.Request{})); count < 100 || host.Bytes.Load() > 3*limitBytes/2 {
		t.Errorf("another group was refused after %d calls, at %d bytes; expected at least 100, within 1.5 times %d", count, host.Bytes.Load(), limitBytes)
	}
}
