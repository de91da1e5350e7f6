package termraft_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// sessionCommands stores its commands. Apply returns their number.
type sessionCommands struct {
	mutex    sync.Mutex
	commands []string
}

func (l *sessionCommands) Apply(entry termraft.Entry) any {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commands = append(l.commands, string(entry.Data))
	return len(l.commands)
}

func (l *sessionCommands) listSorted() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Sorted(slices.Values(l.commands))
}

func (l *sessionCommands) Snapshot() (io.WriterTo, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return strings.NewReader(strings.Join(l.commands, " ")), nil
}

func (l *sessionCommands) Restore(reader io.Reader) error {
	data, err := io.ReadAll(reader)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commands = strings.Fields(string(data))
	return err
}

func runSessionTest(t *testing.T, window int, test func(*testing.T, *termrafttest.Cluster[*sessionCommands], *termraft.Session)) {
	synctest.Test(t, func(t *testing.T) {
		c := termrafttest.NewCluster(t, termrafttest.Config[*sessionCommands]{NewStateMachine: func() *sessionCommands { return &sessionCommands{} }})
		c.SetLeader(1, 1)
		session, err := c.GetGroup(2, 1).NewSession(window)
		require.NoError(t, err)
		_, err = session.Propose(t.Context(), []byte("first"))
		require.NoError(t, err)
		test(t, c, session)
		require.NoError(t, session.Close(t.Context()))
	})
}

func TestSessionAppliesEachCommandOnceAcrossLostReplies(t *testing.T) {
	runSessionTest(t, 3, func(t *testing.T, c *termrafttest.Cluster[*sessionCommands], session *termraft.Session) {
		c.CutOneWay(1, 2)
		c.CutOneWay(3, 2)
		expected := []string{"first"}
		var calls sync.WaitGroup
		for i := range 20 {
			command := fmt.Sprint("command-", i)
			expected = append(expected, command)
			calls.Go(func() {
				if result, err := session.Propose(t.Context(), []byte(command)); err != nil || result.Value == nil {
					t.Errorf("%s gave %+v and %v, expected its value", command, result, err)
				}
			})
		}
		time.Sleep(10 * time.Second)
		if count := len(c.GetStateMachine(1, 1).listSorted()); count != 4 {
			t.Errorf("the leader has applied %d commands without replies, expected the first and one window of 3", count)
		}
		c.HealNetwork()
		calls.Wait()
		if slices.Sort(expected); !slices.Equal(c.GetStateMachine(2, 1).listSorted(), expected) {
			t.Errorf("the commands are %v, expected %v", c.GetStateMachine(2, 1).listSorted(), expected)
		}
	})
}

func TestSessionReportsTheOutcomeOfAllAttempts(t *testing.T) {
	runSessionTest(t, 1, func(t *testing.T, c *termrafttest.Cluster[*sessionCommands], session *termraft.Session) {
		c.CutOneWay(1, 2)
		c.CutOneWay(3, 2)
		// Only the first attempt is forwarded. The later ones find no leader.
		for _, expected := range []termraft.Outcome{termraft.Unknown, termraft.NotLeader} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			result, err := session.Propose(ctx, []byte(expected.String()[:3]))
			cancel()
			if result.Outcome != expected || errors.Is(err, termraft.ErrNotLeader) != (expected == termraft.NotLeader) ||
				!errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the call gave %v and %v, expected %v at its deadline", result.Outcome, err, expected)
			}
		}
		c.HealNetwork()
		c.WaitForReplicas(1)
		if commands := c.GetStateMachine(2, 1).listSorted(); !slices.Equal(commands, []string{"first", "unk"}) {
			t.Errorf("the commands are %v, expected the first and the unknown one", commands)
		}
	})
}

func TestSessionReplacesAnEvictedClient(t *testing.T) {
	runSessionTest(t, 1, func(t *testing.T, c *termrafttest.Cluster[*sessionCommands], session *termraft.Session) {
		for range 10 {
			_, err := c.GetGroup(1, 1).RegisterClient(t.Context(), termraft.MaxClientWindow)
			require.NoError(t, err)
		}
		if result, err := session.Propose(t.Context(), []byte("second")); err != nil || result.Value != 2 {
			t.Errorf("the call gave %+v and %v, expected the value 2", result, err)
		}
		if _, err := c.GetGroup(1, 1).NewSession(0); !errors.Is(err, termraft.ErrInvalidSession) {
			t.Errorf("a window of 0 gave %v, expected ErrInvalidSession", err)
		}
	})
}
