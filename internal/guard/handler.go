package guard

import (
	"context"
	"log/slog"
)

// WrapLogger returns a logger that adds the stack to the error of a panic, and drops a record if the handler of
// logger panics or exits.
func WrapLogger(logger *slog.Logger) *slog.Logger { return slog.New(handler{logger.Handler()}) }

type handler struct{ inner slog.Handler }

// Enabled implements slog.Handler. It leaves the decision to Handle, which is guarded.
func (handler) Enabled(context.Context, slog.Level) bool { return true }

// Handle implements slog.Handler.
func (h handler) Handle(ctx context.Context, record slog.Record) error {
	return Call(func() error {
		if !h.inner.Enabled(ctx, record.Level) {
			return nil
		}
		detailed := slog.NewRecord(record.Time, record.Level, record.Message, record.PC)
		for attribute := range record.Attrs {
			if err, isError := attribute.Value.Any().(error); isError {
				attribute.Value = slog.AnyValue(AddStack(err))
			}
			detailed.AddAttrs(attribute)
		}
		return h.inner.Handle(ctx, detailed)
	})
}

// WithAttrs implements slog.Handler.
func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{h.inner.WithAttrs(attributes)}
}

// WithGroup implements slog.Handler.
func (h handler) WithGroup(name string) slog.Handler { return handler{h.inner.WithGroup(name)} }
