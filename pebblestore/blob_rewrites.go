package pebblestore

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// Pebble v2.1 rewrites blob files while it estimates that they have too much garbage, and repeats at once a rewrite that has
// failed or has freed nothing. It neither reports a failure as a background error, nor closes and deletes its output.

const (
	rewriteCategory = "pebble-blob-file-rewrite"
	// maxBackgroundRetryDelay bounds the backoff after failed rewrites and compactions.
	maxBackgroundRetryDelay = time.Minute
)

// errNothingFreed follows an excision. Pebble counts the excised values of a virtual table as garbage, but keeps them in a
// rewrite until a compaction has replaced that table.
var errNothingFreed = errors.New("the rewrite of a blob file has freed no space")

// blobRewrites suspends Pebble's rewrites after one that has failed, until the garbageCollector resumes them. Only one runs at a time.
type blobRewrites struct {
	database *Database
	// inputPath and output are those of the rewrite in progress, or nil.
	inputPath atomic.Pointer[string]
	output    atomic.Pointer[rewriteOutput]
	// failure is nil unless the rewrites are suspended.
	failure atomic.Pointer[failedRewrite]
	// retryDelay is guarded by the mutex with which Pebble calls handleRewriteEnd.
	retryDelay time.Duration
}

type failedRewrite struct {
	err        error
	inputBytes uint64
	retryTime  time.Time
	// garbageBytes is that of all blob files when isRetryDue first saw the failure.
	garbageBytes uint64
}

func increaseRetryDelay(delay time.Duration) time.Duration {
	return min(max(2*delay, time.Second), maxBackgroundRetryDelay)
}

// addHandlers makes settings, which have their defaults, report to r and obey it.
func (r *blobRewrites) addHandlers(settings *pebble.Options) {
	getPolicy, listener := settings.Experimental.ValueSeparationPolicy, *settings.EventListener
	settings.EventListener.BlobFileRewriteBegin = func(info pebble.BlobFileRewriteInfo) {
		listener.BlobFileRewriteBegin(info)
		r.inputPath.Store(new(r.database.directory.joinPath(info.Input.DiskFileNum.String() + ".blob")))
	}
	settings.EventListener.BlobFileRewriteEnd = func(info pebble.BlobFileRewriteInfo) {
		listener.BlobFileRewriteEnd(info)
		r.inputPath.Store(nil)
		r.handleRewriteEnd(info)
	}
	settings.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		policy := pebble.ValueSeparationPolicy{TargetGarbageRatio: 1}
		if getPolicy != nil {
			policy = getPolicy()
		}
		if r.failure.Load() != nil {
			policy.TargetGarbageRatio = 1
		}
		return policy
	}
}

func (r *blobRewrites) handleRewriteEnd(info pebble.BlobFileRewriteInfo) {
	d, output, err := r.database, r.output.Swap(nil), info.Err
	switch {
	case err == nil && info.Output.ValueSize >= info.Input.ValueSize:
		err = errNothingFreed
	case err == nil || errors.Is(err, pebble.ErrCancelledCompaction): // Pebble deletes that output
		r.retryDelay = 0
		return
	default:
		if output != nil && info.Output.DiskFileNum == 0 { // otherwise the manifest may list it
			err = errors.Join(err, output.removeFile())
		}
		guard.GetDefaultLogger().Warn("the rewrite of a blob file has failed, so its garbage is freed later", "error", d.checkReadError(err))
	}
	r.retryDelay = increaseRetryDelay(r.retryDelay)
	r.failure.Store(&failedRewrite{err: err, inputBytes: info.Input.Size, retryTime: time.Now().Add(r.retryDelay)})
}

// isRetryDue repeats a rewrite that did not fit only if it fits for certain, or if it may have much less to copy. Each such
// failure fills the volume for a moment.
func (f *failedRewrite) isRetryDue(metrics *pebble.Metrics, freeBytes uint64) bool {
	garbageBytes := metrics.BlobFiles.ValueSize - min(metrics.BlobFiles.ReferencedValueSize, metrics.BlobFiles.ValueSize)
	if f.garbageBytes == 0 {
		f.garbageBytes = garbageBytes
	}
	mayFit := !errors.Is(f.err, syscall.ENOSPC) || freeBytes > f.inputBytes+urgentPieceBytes || garbageBytes > f.garbageBytes*5/4
	return mayFit && !time.Now().Before(f.retryTime)
}

func (r *blobRewrites) isInput(path string) bool {
	input := r.inputPath.Load()
	return input != nil && *input == path
}

// failDatabase follows a failed read of the input. Pebble would panic before it reports the end of that rewrite.
func (r *blobRewrites) failDatabase(err error) {
	if isDamage(err) {
		r.database.markDamaged()
	}
	_ = r.database.recordFailure(fmt.Errorf("rewrite a blob file: %w", err))
}

// rewriteOutput is closed by Pebble after a failed write, but not if the rewrite cannot open its inputs.
type rewriteOutput struct {
	*blobWriter
	path     string
	isClosed bool
}

// Close implements io.Closer.
func (o *rewriteOutput) Close() error {
	o.isClosed = true
	return o.blobWriter.Close()
}

func (o *rewriteOutput) removeFile() (err error) {
	if !o.isClosed {
		o.isAborted = true
		err = o.Close()
	}
	return errors.Join(err, o.database.directory.fs.Remove(o.path))
}
