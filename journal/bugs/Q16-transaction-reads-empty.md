# Q16: a transaction lost its epoch, and read a view as empty

**Found by** the review of 14958fd2, and a tester of larger clusters.

**How it showed.** After its pin was released, or just after a cut of 3 s, a transaction counted 0 of 1,000 rows or got `72000`.

**Cause.** A replica dropped tables as soon as no readable epoch had them, although its horizon was waiting at an older pin and
the epochs in between could still be opened. And a hold counted only from the gateway's next heartbeat, while the leader assumed
that a silent gateway serves no new epochs.

**Fix.** A table goes only once the horizon has reached the floor, and a table that waits for that ends the horizon's wait. A
gateway's heartbeats name the pins that it has looked up, until a second after it hears that they are gone. Each announced epoch
says whether the leader was hearing this gateway, which confirms no other epoch while commits go on.

**Test.** `PinArchiveTest.noEpochOutlivesItsTablesWhileTheHorizonWaitsAtAPin`, `HeldEpochsTest`.

**Tried in vain.** Waiting for each hold to be committed would add two epochs to every transaction, and stop transactions while
commits wait. So an epoch is still served after a second without commits. If the heartbeats stay lost beyond that, its transaction
gets `72000`, but never other rows.

**Cost.** After a start or a cut, a gateway's first queries wait for a heartbeat and a commit. A released pin is freed a second
later, or with its lease if a gateway that had read it has died. Two messages have a new field.
