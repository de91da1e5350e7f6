package listen

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
)

// maxRefusedRequestBytes bounds what is read from a refused client.
const maxRefusedRequestBytes = 16 << 20

// LimitHTTP is [Limit] for an HTTP/1 server. A refused client gets the status 429, in the scheduler's error format.
func LimitHTTP(listener net.Listener, tier Tier, logger *slog.Logger) net.Listener {
	return Limit(listener, tier, logger, writeHTTPRefusal)
}

func writeHTTPRefusal(conn net.Conn, reason error) {
	// Closing with unread data would reset the connection, and could discard the response.
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(conn, maxRefusedRequestBytes)))
	if err != nil {
		return
	}
	body, _ := json.Marshal(map[string]string{"error": "overloaded", "message": reason.Error()})
	_, _ = fmt.Fprintf(conn, "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nRetry-After: 1\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s\n", len(body)+1, body)
	_, _ = io.Copy(io.Discard, request.Body)
}

// CloseExcessConnections ends keep-alive while clients hold all the descriptors that they may. It is the part of
// [LimitHTTP] that a handler can do when the listener is the application's.
func CloseExcessConnections(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if TierHTTP.checkDescriptor(findFreeDescriptor()) != nil {
			writer.Header().Set("Connection", "close")
		}
		next.ServeHTTP(writer, request)
	})
}
