# Q20: `max_staleness` passed stale answers after a clock was put back

**Found by** a tester that checked a record against the promises.

**How it showed.** A source was paused while the leader's clock was an hour ahead. Its views then counted as fresh for that hour.

**Cause.** The moment up to which a source is proven read was kept as the wrong clock had given it, so its age was negative.

**Fix.** When the clock has fallen between two commits, the proofs move back by as much, and by the longest epoch on top. Samples
of a log's end that lie in the future are dropped.

**Test.** `StalenessTest`.

**Tried in vain.** Dropping only a proof that lies in the future is not enough: after a jump of a few seconds it is soon in the
past, and still too young.

**Cost.** After such a fall, a source with unread events counts as up to 5 s staler than it is, or by the whole jump if its proof
was from before it.
