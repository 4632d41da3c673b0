# S8: a demotion missed a gateway that was cut off, and guesses were free

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** From the manual. An open transaction went on reading after its user's first `REVOKE` or demotion, and passwords could be
tried at full speed.

**Cause.** A statement at an old epoch confirmed the newest catalog only if its user was known to be restricted already.

**Fix.** It does so for every user but `tidemark`. In an open transaction it waits until that succeeds, since an error would cost the transaction its epoch. `WrongPasswords` spaces the verdicts for one user and address 100 ms apart after each
wrong one.

**Test.** `ReserveTest.anOpenTransactionWaitsWhileItsGatewayCannotHearOfRevocations`, `WrongPasswordsTest` and
`SecurityTest.guessesAtOnceGetTheirVerdictsTenASecond`.

**Tried in vain.** A delay of wrong answers alone does nothing against a guesser who opens many connections and takes silence for a no. A
lock-out would let one client with an outdated password keep out all others behind its address.

**Cost.** Such users' statements in transactions and under pins take one more round to the coordinators, and cannot run on a gateway that
is cut off. Those in transactions wait for up to 10 minutes, and those under pins get `57P03`.
