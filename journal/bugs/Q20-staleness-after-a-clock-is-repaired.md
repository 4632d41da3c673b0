# Q20: `max_staleness` passed stale answers after a clock was put back

**Found by** a tester that checked a record against the promises.

**How it showed.** A source was paused while the leader's clock was an hour ahead. Its views then counted as fresh for that hour.

**Cause.** The moment up to which a source is proven read was kept as the wrong clock had given it, so its age was negative.

**Fix.** When the clock has fallen between two commits, the proofs move back by as much, and by the longest epoch on top. Samples
of a log's end that lie in the future are dropped.

A tester of the core found that this missed an outage, if a clock was ahead before it and right afterwards. So the first commit after
a recovery also moves the proofs back by the lead that the old leader's clock had over the other coordinators'. If the clock has fallen
by more than that explains, they are dropped. If all clocks were ahead by less than the outage lasted, nothing can tell.

The same tester restarted a gateway with a slow clock, which then took the last epoch before the outage for new. For an epoch that
a gateway may have heard late, it now also goes by the clocks of the coordinators that confirm it.

**Test.** `StalenessTest`.

**Tried in vain.** Dropping only a proof that lies in the future is not enough: after a jump of a few seconds it is soon in the
past, and still too young.

**Cost.** After such a fall, a source with unread events counts as up to 5 s staler than it is, or by the whole jump if its proof
was from before it.
