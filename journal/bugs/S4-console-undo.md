# S4: undo brought back what the last user of the console had typed

**Found by** the review of release 0.2.0.

**How it showed.** After a logout, undo and redo filled in the password and the SQL again. A login that failed in an outage completed later by itself.

**Cause.** Setting the value of a field leaves its history. A login polled until the gateway refused the password.

**Fix.** The fields are swapped for new ones. A login with a password ends at its first failure.

**Test.** `ConsoleTest.undoBringsNothingBackAfterALogout`, with keystrokes in Chromium. The login in an outage has no test.
