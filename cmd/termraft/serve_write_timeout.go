package main

import (
	"net"
	"net/http"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/listen"
)

// An HTTP client must accept each httpChunkBytes of a response within httpChunkTimeout, or is disconnected. The timeout
// leaves time for the program to which a backup is piped.
const (
	httpChunkBytes   = 64 << 10
	httpChunkTimeout = 5 * time.Minute
)

// limitUnsentBytes keeps the socket's buffer from hiding a slow client's progress from httpChunkTimeout.
func limitUnsentBytes(conn net.Conn, state http.ConnState) {
	if state == http.StateNew {
		listen.LimitUnsentBytes(conn)
	}
}

// limitWriteTime renews the write deadline for each chunk. http.Server.WriteTimeout alone would limit the whole response,
// and a backup or a change can take hours.
func limitWriteTime(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		limited := deadlineWriter{writer}
		defer limited.extendDeadline() // the server writes the end of the response after the handler has returned
		next.ServeHTTP(limited, request)
	})
}

type deadlineWriter struct{ http.ResponseWriter }

// Unwrap lets http.ResponseController reach the connection.
func (w deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w deadlineWriter) extendDeadline() {
	// A deadline cannot be set on a closed connection, whose write fails too.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(httpChunkTimeout))
}

// Write implements http.ResponseWriter.
func (w deadlineWriter) Write(data []byte) (int, error) {
	for writtenBytes := 0; ; {
		w.extendDeadline()
		count, err := w.ResponseWriter.Write(data[writtenBytes:min(writtenBytes+httpChunkBytes, len(data))])
		if writtenBytes += count; err != nil || writtenBytes == len(data) {
			return writtenBytes, err
		}
	}
}

// FlushError implements Flush of http.ResponseController.
func (w deadlineWriter) FlushError() error {
	w.extendDeadline()
	return http.NewResponseController(w.ResponseWriter).Flush()
}
