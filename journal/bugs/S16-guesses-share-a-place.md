# S16: guesses on two threads shared one place in line

**Found by** `SecurityTest.guessesAtOnceGetTheirVerdictsTenASecond`, in a run of CI: 51 guesses had their verdicts after 4.95 s, where 5 s are the least.

**Cause.** [S8's fix](S8-cut-off-demotion-and-guesses.md) read a guess's wait, checked the password and counted the guess in three steps. Guesses on different
event loops could all read the same wait. The rate stayed at ten a second, but the last few verdicts came early. That this is what happened in that run is inferred
from the missing 100 ms. It did not repeat on real processes.

**Fix.** `WrongPasswords.judge` does all three under one lock, and reads the clock once. The check is two hashes, so the lock is short.

**Test.** `WrongPasswordsTest.guessDuringTheCheckOfAnotherGetsTheNextPlace`, which fails without the lock. The test that found it is unchanged.
