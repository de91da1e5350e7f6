# Client authorization and certificate expiry

## Problem

At 7812fe8 package `access` accepted every certificate that the listener verified. Under a shared authority, one for
`termraft://client/staging/x` downloaded the backup of `production`, and one for a DNS name alone deleted a group. The
wrong assumption was that an authority serves one cluster, which the peer port never assumed.

Two constraints shaped the fix: operators' existing certificates keep working, and programs that call
`access.Protect(mux)`, which has no cluster id, become safe without a change. The alternatives below were rejected by
reasoning, and not built.

## Where the cluster is checked

| Option | Result |
|---|---|
| A cluster id parameter on `Protect` | Existing programs do not compile |
| Refuse in the handshake of `LoadTLSConfig` | Misses a `tls.Config` built by the program, which is the usual case with a shared authority. Also refuses a proxy that `Options.Authorize` accepts |
| A stricter default for `Options.Authorize` | Misses programs that set it to `access.CheckRequest`, as `termraft serve` itself did |
| Chosen: handlers pass a `Policy` to `CheckRequest` in the context | Covers the default, and any function built on `CheckRequest` |
| Chosen too: `Open` records its cluster id for the process | Global state, but the only source of the id for a program's own handlers and its `/metrics` |

## Roles

Old certificates of operators and of workers are indistinguishable, so a client URI without a role at first stayed an operator's.
It now [has no rights](bugs/access-limits.md).
New certificates keep that URI, because a program's `Authorize` may match it, and add one URI for each role. A misspelled
role grants nothing, and does not fall back to `operator`.

`IssueClient` was documented for operators and other clients alike. If it kept issuing operators, workers would keep
those rights; if it never did, the manual's example would lock the operator out. It issues an operator only for the name
`operator`, which the example uses.

## The own certificate

Reading `Certificates[0]` misses hooks and reloaded files. Calling the hooks directly gives them a nil context and no
connection. A handshake over `net.Pipe` has neither problem, and also finds a mismatched key. Its verified chain is the
only way to the authority's expiry, because `x509.CertPool` cannot be enumerated.

A reloaded CA bundle that lacks the host's own issuer still takes effect. Keeping the old bundle would keep the host
connected, but would silently undo a revocation.

## Existing certificates

| Option | Result |
|---|---|
| A hook that accepts or refuses a peer as a given host | Covers only the peer port. The client ports could not tell that a certificate is a decommissioned host's |
| A hook on each handler | A forgotten one locks callers out, and each needs its own check of decommissions |
| Chosen: one hook in `Config`, whose result stands for termraft URIs | Every existing check applies unchanged |

`LoadTLSConfig` does not know the hook, so it would have reloaded another host's SVID. The host's handshake with itself now
passes it the check.

The hook cannot replace the process-wide state. `access.Protect(mux)` has no reference to a host, so without that state it
would accept other clusters' certificates again. The records of cluster ids and of decommissions became one, of the open hosts.
