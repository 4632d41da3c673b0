# S5: rows of epochs without a grant could be read

**Found by** the review of release 0.2.0.

**How it showed.** A subscriber that paused got the rows of a wider version of its view. A plain view was readable at a pin from before the grant.
`SUBSCRIBE` of `pg_roles` listed all users.

**Cause.** A subscription checked only the newest grants. A plain view needed a grant to anybody at its epoch. Feeds are shared, and read the whole
catalog.

**Fix.** A subscription checks each catalog before it sends rows of it. A plain view needs a grant to this user. Only users who read everything may
subscribe to the tables of the catalog. The page on S11 has the dropped relation.

**Test.** `GrantsTest.aPausedSubscriberGetsNoEpochInWhichItHadNoGrant`, `aPlainViewIsNotReadAtAnEpochBeforeTheUsersOwnGrant` and
`aSubscriptionDoesNotListWhatTheCatalogHides`.
