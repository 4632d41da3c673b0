# B12: a `release_epoch` that timed out took effect, and its retry ended another client's pin

**Found by** a tester of clients, and a tester that checked a record against the promises.

**How it showed.** The call gave `57014`, which promises no effect. A `pin_epoch()` that timed out left a pin behind.

**Cause.** Neither was tracked as a change. The coordinators only count an epoch's pins, so a release too many takes another's,
which is also the first part of B10.

**Fix.** A release or a change of nodes that is given up reports `40003`. A pin that is given up is released once it has been
granted. `OwnPins` keeps a session from releasing an epoch more often than it pinned it.

**Test.** `SessionCallsTest`.

**Tried in vain.** Two administrators' pins of one epoch have the same number, and the manual lets any connection release one. So
a connection that never pinned the epoch still takes one of its pins with each call. [The pin's own session](B10-release-ends-anothers-pin.md) is safe from that.
