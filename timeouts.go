package termraft

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// promotionRetryDelay keeps the promotion job from adding load to an overloaded group.
	promotionRetryDelay = timing.ET / 10
	// agentCallTimeout leaves half an election timeout for the return within two.
	agentCallTimeout = timing.ET * 3 / 2
	// defaultSlowProposalThreshold is far above a normal commit, and far below a call's deadline.
	defaultSlowProposalThreshold = timing.ET / 10
)
