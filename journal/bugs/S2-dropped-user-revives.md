# S2: a dropped user's session got the rights of a later user

**Found by** the review of 14958fd2.

**How it showed.** After `DROP USER eve; CREATE USER eve SUPERUSER` the old session was an administrator's.

**Cause.** Sessions knew their user by name.

**Fix.** A new user gets a random id. A session keeps the `Principal` whose password it proved, and every check compares the id.
A transaction's `GRANT` or `ALTER USER` gets `40001` if its user has been replaced in this way before the commit.

**Test.** `GrantsTest.aDroppedUsersSessionGetsNothingOfALaterUserOfThatName`.
