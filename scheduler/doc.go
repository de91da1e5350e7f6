// Package scheduler is a small control plane built on termraft's public API, meant to be read and copied.
//
// Each group owns a shard of the workers and their tasks. Workers register and renew a lease; tasks are submitted,
// assigned to a worker and reported finished. Two leader jobs expire leases and assign tasks.
//
// [StateMachine] is the replicated state, and [Command] its input. [Service] runs groups on a host, and serves them
// over HTTP ([Service.NewHTTPHandler]) and over a pipelined binary protocol ([Server]), whose client is [Client].
// docs/scheduler.md describes the semantics, the limits and the HTTP API.
package scheduler
