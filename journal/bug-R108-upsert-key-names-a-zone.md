# R108: an upsert key that names a time zone survives its delete after an upgrade

**Found by** a tester of the upgrades. It is not fixed.

**How it shows.** Release 0.3.0 stored the `timestamptz` key `2027-01-05 12:00 America/Vancouver`. After the upgrade an update adds a second row, and a tombstone deletes nothing.

**Cause.** That release read the text by the JDK's rules, and later ones by their own, which differ for that zone. The upgrade looks at the casts of views, but a source converts its events before anything is stored.

**Why the upgrade cannot tell.** The stored key is the instant 20:00 UTC. A record with the key `2027-01-05 20:00Z` leaves the same row, which is right.

**Not built.** Marking every older upsert source with such a key would stop all the right ones too, whose keys have offsets. A source could stop when it first reads a key that names a changed zone,
but workers do not know which release stored its rows. On a compacted topic, the comparison of keys already stops the source, though it blames compaction.

**Test.** The expected failure `upgrade/upsert-key-that-names-a-zone-survives-its-delete.py`.
