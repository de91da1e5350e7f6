package pipe

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/yield"
)

// Stager is a database that stores a snapshot beside its state, and then switches to it atomically.
type Stager interface {
	StageSnapshot(id uint64, estimatedBytes int64, reader io.Reader) error
	CommitStaged(id uint64) error
	ListStaged() ([]uint64, error)
	DiscardStaged(id uint64) error
}

// Owner is the run of a replica.
type Owner interface {
	// BeginCall reports false if the run has stopped. Otherwise its stop waits for EndCall.
	BeginCall() bool
	EndCall()
	GetContext() context.Context
}

// Stage passes a payload to Stager.StageSnapshot. Only Abort may be called concurrently with another method.
type Stage struct {
	owner          Owner
	stager         Stager
	id             uint64
	estimatedBytes int64
	reader         *io.PipeReader
	writer         *io.PipeWriter
	result         chan error // nil until the first call
}

// NewStage starts nothing.
func NewStage(owner Owner, stager Stager, id uint64, estimatedBytes int64) *Stage {
	reader, writer := io.Pipe()
	return &Stage{owner: owner, stager: stager, id: id, estimatedBytes: estimatedBytes, reader: reader, writer: writer}
}

func (s *Stage) startStager() {
	if s.result != nil {
		return
	}
	s.result = make(chan error, 1)
	finish := func(err error) {
		s.reader.CloseWithError(err)
		s.result <- err
	}
	if !s.owner.BeginCall() {
		finish(ErrAborted)
		return
	}
	stopWatching := context.AfterFunc(s.owner.GetContext(), s.Abort)
	go func() {
		defer s.owner.EndCall()
		defer stopWatching()
		finish(s.runStager())
	}()
}

func (s *Stage) runStager() error {
	reader := yield.NewReader(s.reader)
	if err := guard.Call(func() error { return s.stager.StageSnapshot(s.id, s.estimatedBytes, reader) }); err != nil {
		return fmt.Errorf("StagedRestorer.StageSnapshot: %w", err)
	}
	// The stager need not read the end of the payload, and only that says that the payload is verified.
	if _, err := io.Copy(io.Discard, reader); err != nil {
		return errors.Join(err, guard.Call(func() error { return s.stager.DiscardStaged(s.id) }))
	}
	return nil
}

// Write returns once the stager has read data.
func (s *Stage) Write(data []byte) (int, error) {
	s.startStager()
	return s.writer.Write(data)
}

// Finish ends the payload, and waits until it is durable or the owner stops. After an error nothing stays staged.
func (s *Stage) Finish() error {
	s.startStager()
	s.writer.CloseWithError(nil)
	select {
	case err := <-s.result:
		return err
	case <-s.owner.GetContext().Done(): // the next run discards it
		return ErrAborted
	}
}

// Abort fails the stager's reads and Write, unless Finish has been called. It never blocks.
func (s *Stage) Abort() { s.writer.CloseWithError(ErrAborted) }
