// Package termraft replicates state machines with Raft, for services that run many groups and do work on their leaders.
//
// [Open] starts a [Host]: one process, one data directory and one listening address. [Host.StartGroup] starts the
// host's replica of a [Group], with its [StateMachine] and its leader [Job] list. [Group.Propose] works on any replica,
// and returns within two election timeouts with one of three outcomes: [Committed], [NotLeader] or [Unknown].
//
// A job runs while its replica leads. It acts through a [Term], whose proposals are appended in that term or never.
//
// One event loop per host owns all protocol state. It does no I/O, runs no user code and waits for nobody, so a stuck
// disk, state machine, job or caller cannot block it. All methods are safe for concurrent use.
package termraft
