package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// RecoveryIncrement is wire.RecoveryIncrement.
	RecoveryIncrement = wire.RecoveryIncrement
	// maxClockSkew is how far the clock may be behind a time that the stored data proves to have passed.
	maxClockSkew = time.Minute
	// maxUsedTerm leaves room for arithmetic.
	maxUsedTerm = 1 << 62
	// maxPortableTerm leaves room for over a century of the clock below 2^53, the limit of the integers in a float64.
	maxPortableTerm = 1 << 52
)

// CheckUsedTermSize refuses a usedTerm whose successors a JSON parser may round, unless allowLargeTerm is set. Terms never
// fall again, and the scheduler's attempts derive from them.
func CheckUsedTermSize(usedTerm uint64, allowLargeTerm bool) error {
	if usedTerm <= maxPortableTerm || allowLargeTerm {
		return nil
	}
	return fmt.Errorf("UsedTerm is %d, expected at most %d, since later terms and the scheduler's attempts must fit in the 53 bits "+
		"of a JSON number; if such a term is already in use, set AllowLargeTerm (--allow-large-term)", usedTerm, uint64(maxPortableTerm))
}

// RequireTermBound fails unless the operator has said what bounds the terms in use: usedTerm, or with trustClock the clock.
// No stored data shows whether another machine, with a clock that was ahead, has continued the same history.
func RequireTermBound(usedTerm uint64, trustClock bool) error {
	if usedTerm != 0 || trustClock {
		return nil
	}
	return errors.New("the new terms must exceed every fencing token in use; pass the highest term that has been used as " +
		"UsedTerm (--used-term), or pass TrustClock (--trust-clock) if no earlier restore or recovery had a clock or a " +
		"UsedTerm that is ahead of this machine's clock")
}

// ComputeRecoveryTerm returns the term in which a history that is known up to lastTerm, and existed at savedAt,
// continues. An earlier restore or recovery may have continued it already. Only usedTerm, if the operator knows it, or
// the clock orders the two: no group has a term every microsecond. See journal/recover-and-backup.md.
func ComputeRecoveryTerm(lastTerm uint64, savedAt time.Time, usedTerm uint64) (uint64, error) {
	if usedTerm > maxUsedTerm {
		return 0, fmt.Errorf("UsedTerm is %d; it must be at most %d", usedTerm, uint64(maxUsedTerm))
	}
	now := time.Now()
	if termTime := time.UnixMicro(int64(lastTerm)); termTime.After(savedAt) {
		savedAt = termTime
	}
	if usedTerm == 0 && savedAt.Sub(now) > maxClockSkew {
		return 0, fmt.Errorf("the clock (%s) is behind the time or the terms of the data (%s), so the new terms could "+
			"repeat those of an earlier restore or recovery; correct the clock, or pass the highest term that has been "+
			"used as UsedTerm (--used-term), or 1 if nothing has continued this data",
			now.UTC().Format(time.RFC3339), savedAt.UTC().Format(time.RFC3339))
	}
	return max(max(lastTerm, usedTerm)+RecoveryIncrement, uint64(max(0, now.UnixMicro()))), nil
}

// HasTermJump is wire.HasTermJump.
func HasTermJump(term, earlier uint64) bool { return wire.HasTermJump(term, earlier) }

// IsRecoveryOf reports whether lineage and term differ from the earlier ones as a promotion makes them differ.
func IsRecoveryOf(lineage, term, earlierLineage, earlierTerm uint64) bool {
	return wire.IsLaterLineage(lineage, earlierLineage) && HasTermJump(term, earlierTerm)
}
