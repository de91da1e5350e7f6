package listen

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
)

const (
	// handshakeCoreTime is the time of one core that each TLS handshake is given. It needs a third to two thirds of that. Thousands that
	// ran at once would keep the event loop from its core for longer than an election timeout.
	handshakeCoreTime = 1250 * time.Microsecond
	maxHandshakeBurst = 8
	// A wait that ends more than maxWakeUpDelay late shows that the process gets less CPU time than GOMAXPROCS promises.
	maxWakeUpDelay, maxPenalty = 10 * time.Millisecond, 100 * time.Millisecond
)

// handshakePacer limits the rate of TLS handshakes.
type handshakePacer struct {
	mutex  sync.Mutex
	lastAt time.Time
}

// waitForTurn returns false for a client that has given up. If those were served, a backlog longer than the clients' timeout
// would never end.
func (p *handshakePacer) waitForTurn(conn net.Conn) bool {
	if tlsConn, _ := FindTLS(conn); tlsConn == nil {
		return true
	}
	if socket := GetSocket(conn); socket != nil && isClosedByPeer(socket) {
		return false
	}
	interval := handshakeCoreTime / time.Duration(runtime.GOMAXPROCS(0))
	p.mutex.Lock()
	delay := max(time.Until(p.lastAt), -maxHandshakeBurst*interval) + interval
	dueAt := time.Now().Add(delay)
	p.lastAt = dueAt
	p.mutex.Unlock()
	time.Sleep(delay)
	if lateness := time.Since(dueAt); delay > 0 && lateness > maxWakeUpDelay {
		time.Sleep(min(lateness, maxPenalty))
	}
	return true
}

// queueNotice is a TLS record with the warning unrecognized_name. Clients ignore that before the server's first message, because
// web servers have long sent it. Package tls ignores 16.
var queueNotice = []byte{21, 3, 3, 0, 2, 1, 112}

const maxNoticeCount = 12

// HandshakeQueue holds the TLS connections that wait for their turn. Unlike the kernel's backlog, it tells their clients that the
// host is running, so that they do not join the queues of other hosts too. The descriptor limit bounds it. See journal/herds.md.
type HandshakeQueue struct {
	// NoticeInterval is the time between two notices to one client.
	NoticeInterval time.Duration
	// Admit gets each connection in its turn, and must not block.
	Admit func(net.Conn)
	// Length counts the waiting connections. Queues may share it.
	Length *atomic.Int64

	pacer    handshakePacer
	running  sync.WaitGroup
	mutex    sync.Mutex
	waiting  fifo.Queue[queuedConn]
	isActive bool
}

type queuedConn struct {
	conn        net.Conn
	noticeAt    time.Time // of the next notice
	noticeCount int
}

// AddConnection does not block.
func (q *HandshakeQueue) AddConnection(conn net.Conn) {
	if tlsConn, _ := FindTLS(conn); tlsConn == nil {
		q.Admit(conn)
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.Length.Add(1)
	if q.waiting.Push(queuedConn{conn: conn, noticeAt: time.Now()}); q.waiting.GetLength() > maxHandshakeBurst {
		q.sendNotice(&q.waiting.GetItems()[q.waiting.GetLength()-1], time.Now())
	}
	if !q.isActive {
		q.isActive = true
		q.running.Go(q.admitConnections)
	}
}

// sendNotice writes only to a socket, whose empty buffer takes that at once.
func (q *HandshakeQueue) sendNotice(queued *queuedConn, now time.Time) {
	queued.noticeAt = now.Add(q.NoticeInterval)
	if tlsConn, _ := FindTLS(queued.conn); queued.noticeCount < maxNoticeCount && GetSocket(tlsConn.NetConn()) != nil {
		queued.noticeCount++
		_, _ = tlsConn.NetConn().Write(queueNotice) // the handshake reports an error
	}
}

func (q *HandshakeQueue) admitConnections() {
	for scanAt := time.Now().Add(q.NoticeInterval / 16); ; {
		q.mutex.Lock()
		if q.isActive = q.waiting.GetLength() > 0; !q.isActive {
			q.waiting.ShrinkNow()
			q.mutex.Unlock()
			return
		}
		conn := q.waiting.GetItems()[0].conn
		q.waiting.Drop(1)
		q.Length.Add(-1)
		if now, waiting := time.Now(), q.waiting.GetItems(); now.After(scanAt) {
			scanAt = now.Add(q.NoticeInterval / 16)
			for i := range waiting {
				if now.After(waiting[i].noticeAt) {
					q.sendNotice(&waiting[i], now)
				}
			}
		}
		q.mutex.Unlock()
		if q.pacer.waitForTurn(conn) {
			q.Admit(conn)
		} else {
			CloseSocket(conn)
		}
	}
}

// Close closes the waiting connections, and returns after the last call of Admit. No AddConnection may follow.
func (q *HandshakeQueue) Close() {
	q.mutex.Lock()
	for _, queued := range q.waiting.GetItems() {
		CloseSocket(queued.conn)
	}
	q.Length.Add(-int64(q.waiting.GetLength()))
	q.waiting.Truncate(0)
	q.mutex.Unlock()
	q.running.Wait()
}
