# Q1: a pinned read saw later rows while its replica spilled

**Found by** the review of 14958fd2.

**How it showed.** With real threads, a read of a pin returned a row that was inserted after it, in nearly every round.

**Cause.** `Spiller.install` marked the replica as spilled, let readers in, and only then attached the pin's archive. In between,
the pin asked the new segment, which had left it out.

**Fix.** The archive is attached first.

**Test.** `SpillUnderPinTest`.
