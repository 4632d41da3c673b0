# L11: ALTER SOURCE SET undid another session's change

**Found by** the review of 14958fd2.

**How it showed.** A transaction set the password, and its commit put back the brokers that another session had changed meanwhile.

**Cause.** The statement carries all of the source's options.

**Fix.** It also carries those that it was bound to, and gets `40001` if the source has others by now. They are not merged, since
nothing would have checked the mixture.

**Test.** `ConcurrentDdlTest.setDoesNotUndoAnotherSessionsOption`.
