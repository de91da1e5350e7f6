// Package remote lets other processes call a termraft service.
//
// A [Server] on each host passes commands to the host's groups, and linearizable reads to their state machines. A
// [Client] finds a group's hosts from a few known addresses, follows its leader and its moves, and retries across hosts
// so that a command is applied once. Many requests share one connection. See docs/remote.md.
package remote
