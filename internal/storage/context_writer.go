package storage

import (
	"context"
	"io"
)

// ContextWriter fails once Context is done.
type ContextWriter struct {
	Context context.Context
	Writer  io.Writer
}

// Write implements io.Writer.
func (w ContextWriter) Write(data []byte) (int, error) {
	if err := w.Context.Err(); err != nil {
		return 0, err
	}
	return w.Writer.Write(data)
}
