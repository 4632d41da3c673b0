# S6: connections that never logged in ended other people's sessions

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** 7,000 half-sent start-up messages filled the sessions' memory, and an administrator's next statement ended its session.

**Cause.** Connections were charged to one budget, whether they had logged in or not, and whoever grew last lost.

**Fix.** Until its login a connection is in the `Lobby`, which has only what sessions leave. When that is short, the oldest are closed.

**Test.** `ReserveTest.connectionsThatDoNotLogInGiveWayToSessionsAndLogins`.

**Tried in vain.** A fixed small lobby was weighed. Thousands of dashboards that reconnect at once would then push each other out before any
had finished.

**Cost.** The lobby keeps a sixteenth even when sessions fill the budget, so that an administrator can log in. The gateway may then use that
much more.
