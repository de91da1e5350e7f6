# A fast quorum of all voters

## Problem

An entry must survive when any minority of its voters loses its unsealed writes, whichever majority then elects a leader.
[Four of five did not](bugs/two-damaged-tails-lose-an-entry.md).

## The size

Of n = 2f + 1 voters, f may forget an unsealed write, and a majority may leave out f others. An unsealed entry thus needs 2f + 1 copies: all of them.
Mixing the counts gains nothing: s sealed and u unsealed copies suffice if s + max(u − f, 0) > f, which is a sealed majority or all voters.

Of an even number, all but one would do. But while a membership of four replaces one voter, two of its five hosts could then lose the entry. So it is all voters there too.
