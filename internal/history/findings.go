package history

import (
	"cmp"
	"fmt"
)

// Rule is one checkable part of a promise.
type Rule uint8

// The rules, in the order of the report.
const (
	RuleCallDuration Rule = iota
	RuleApplyCount
	RuleCommittedEntry
	RuleReplicaAgreement
	RuleDurability
	RuleMachineAgreement
	RuleRecordsComplete
	RuleJobTerm
	RuleTermOrder
	RuleJobStart
	RuleJobOverlap
	RuleRecovery
	RuleIdleGrowth
	RuleLoadGrowth
	RuleCatchUp
	RuleReadAfterDiskLoss
	RuleReadValue
	RuleRealTimeOrder
	RulePorcupine
	ruleCount
)

var ruleDescriptions = [ruleCount]struct{ promise, text string }{
	RuleCallDuration:      {"P1", "calls return within 2 ET"},
	RuleApplyCount:        {"P1", "NotLeader attempts are never applied, others at most once"},
	RuleCommittedEntry:    {"P1", "Committed at an index is the entry at that index"},
	RuleReplicaAgreement:  {"P2", "replicas apply the same entries in the same order"},
	RuleDurability:        {"P2", "replicas end with every acknowledged entry"},
	RuleMachineAgreement:  {"P2", "replicas on different machines agree"},
	RuleRecordsComplete:   {"P2", "history records are complete"},
	RuleJobTerm:           {"P3", "a job's action is applied in the job's term"},
	RuleTermOrder:         {"P3", "applied terms never regress"},
	RuleJobStart:          {"P3", "jobs start after all earlier terms are applied"},
	RuleJobOverlap:        {"P3", "a job never overlaps itself"},
	RuleRecovery:          {"P4", "groups commit within 5 s after the last fault"},
	RuleIdleGrowth:        {"P4", "no resource growth from before the load to after it"},
	RuleLoadGrowth:        {"P4", "no resource growth during a phase of 60 s or more"},
	RuleCatchUp:           {"P5", "replicas catch up after a disk loss"},
	RuleReadAfterDiskLoss: {"P5", "no stale read after a disk loss"},
	RuleReadValue:         {"P6", "reads return a value that was written to their key"},
	RuleRealTimeOrder:     {"P6", "writes and reads follow real-time order"},
	RulePorcupine:         {"P6", "sampled keys are linearizable (Porcupine)"},
}

// Promise returns the promise that the rule belongs to, such as "P2".
func (r Rule) Promise() string { return ruleDescriptions[r].promise }

// String returns the statement that the rule checks.
func (r Rule) String() string { return ruleDescriptions[r].text }

// maxViolationsPerRule bounds the violations that are described. All are counted.
const maxViolationsPerRule = 5

// Violation describes one broken promise.
type Violation struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
	// Evidence lists the entries and requests around the violation.
	Evidence []string `json:"-"`
}

// Tally is the result of one rule.
type Tally struct {
	Checked    int64       `json:"checked,omitempty"`    // cases that the rule examined
	Unverified int64       `json:"unverified,omitempty"` // cases that lack evidence
	Reason     string      `json:"reason,omitempty"`     // why the first of those lacks it
	Stalled    int64       `json:"stalled,omitempty"`    // cases that pass only because of a measured Stall
	Failed     int64       `json:"failed,omitempty"`
	Violations []Violation `json:"violations,omitempty"` // the first of the failed cases
}

// Findings holds the result of every rule, indexed by Rule.
type Findings [ruleCount]Tally

// AddViolation counts a violation of rule. It returns the description, or nil if the rule already has enough.
func (f *Findings) AddViolation(rule Rule, format string, arguments ...any) *Violation {
	tally := &f[rule]
	tally.Failed++
	if len(tally.Violations) >= maxViolationsPerRule {
		return nil
	}
	violation := Violation{Promise: rule.Promise(), Detail: fmt.Sprintf(format, arguments...)}
	tally.Violations = append(tally.Violations, violation)
	return &tally.Violations[len(tally.Violations)-1]
}

// AddUnverified counts cases for which rule lacks evidence.
func (f *Findings) AddUnverified(rule Rule, count int64, format string, arguments ...any) {
	if f[rule].Unverified == 0 {
		f[rule].Reason = fmt.Sprintf(format, arguments...)
	}
	f[rule].Unverified += count
}

// Merge adds other to f.
func (f *Findings) Merge(other *Findings) {
	for rule := range f {
		tally, added := &f[rule], &other[rule]
		tally.Checked += added.Checked
		tally.Unverified += added.Unverified
		tally.Stalled += added.Stalled
		tally.Failed += added.Failed
		tally.Reason = cmp.Or(tally.Reason, added.Reason)
		tally.Violations = append(tally.Violations, added.Violations...)
		tally.Violations = tally.Violations[:min(len(tally.Violations), maxViolationsPerRule)]
	}
}
