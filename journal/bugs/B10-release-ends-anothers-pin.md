# B10: an administrator's `release_epoch` ended another session's pin

**Found by** the review of 14958fd2.

**How it showed.** A session that had never pinned an epoch released it, and the session that had got `72000`.

**Cause.** The coordinators only count an epoch's pins, and any administrator's connection may give one back.

**Fix.** The session that takes a pin also claims it at its gateway, whose heartbeats then keep the epoch. For the promised 10 minutes that session
reads the epoch whatever others release, until it releases the pin itself or ends.

A subscription's pin could also wait for ever while large writes overlapped. It now has them give way as `pin_epoch()` does, if it is the first and has
waited a second, or if the last one is five minutes old.

**Test.** `SessionCallsTest.aSessionKeepsItsPinWhateverAnotherReleases`, `PinLifeTest` and `SubscribeTest.aPinThatWaitsForALargeWriteTellsTheShard`.

**Tried in vain.** On paper: to refuse such a release. Nothing tells it from a pool that gives its own pin back on another connection, and a subscriber has
no other way. Those programs would run into the limit of pins. For the same reason the release still counts for all other sessions.

**Cost.** A pin that a pool gives back on another connection takes storage for up to 10 minutes more. So a session claims only the four pins that it has used
last. To end a pin at once, an operator must also end the session that took it.
