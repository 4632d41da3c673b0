# B6: two processes with one name displaced each other

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** A second node was started under a running one's name. Both served, epochs rolled back over and over, and as coordinators
both could have voted.

**Cause.** Nodes knew each other by name alone, and took each new connection for a restart.

**Fix.** A hello carries a number that each process draws. `NameGuard` refuses another process of a name while the first has a connection
open and has spoken in the last 12 s. A process that has been displaced is refused for good, so a voter that was paused cannot return beside
its successor.

**Test.** `NameGuardTest`, and `NettyNetworkTest.aSecondProcessWithARunningNodesNameIsRefused`.

**Tried in vain.** I first told the two apart by address, but a replacement machine often gets the old one's host name. Next the name passed
with the hello. A late hello of a dead process could then have displaced the live one for good, so it passes with the first message.

**Cost.** The hello has a new version. A node whose machine died without closing its sockets is refused for up to 12 s from its last
message. Each node decides for itself and in memory, so one that restarts may accept a displaced process that no other node accepts.
