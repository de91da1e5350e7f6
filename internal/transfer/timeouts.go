package transfer

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// sourceSwitchTimeout is the time, beyond two round trips, after which another host's offer replaces a silent
	// source.
	sourceSwitchTimeout = timing.ET / 2
	// defaultRoundTrip stands in for the round trip until a source has answered.
	defaultRoundTrip = timing.ET / 4
	// expiryTimeout is the silence after which a transfer gives up its partial file. It outlasts a restart of the
	// source.
	expiryTimeout = 300 * timing.ET
	// suspensionTimeout is the silence after which a transfer gives up its slots. It outlasts an election.
	suspensionTimeout = 4 * timing.ET
	// maxStreamSilence is the silence of one end of a stream after which the other gives it up.
	maxStreamSilence = 30 * timing.ET
	// noticeDelay spares a short transfer its FetchNotices. A log is compacted much later than its snapshot is taken.
	noticeDelay = timing.ET / 2
	// sourceAllowance makes a source outwait its receiver.
	sourceAllowance = 2 * timing.ET
	// blockedViewTimeout bounds the capture of a view, and one read of it. blockedSinkTimeout bounds one write of a stream,
	// the last of which includes the database's final sync.
	blockedViewTimeout = 10 * timing.ET
	blockedSinkTimeout = 60 * timing.ET
	// maxChunkRoundTrip bounds the queue that a window may cause, so that frames behind it arrive before a leader
	// expires.
	maxChunkRoundTrip = timing.ET * 3 / 4
)
