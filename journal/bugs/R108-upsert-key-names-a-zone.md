# R108: an upsert key that names a time zone survives its delete after an upgrade

**Found by** a tester of the upgrades. It is fixed in part.

**How it shows.** Release 0.3.0 stored the `timestamptz` key `2027-01-05 12:00 America/Vancouver`. After the upgrade an update adds a second row, and a tombstone deletes nothing.

**Cause.** That release read the text by the JDK's rules, and later ones by their own, which differ for that zone. The upgrade looks at the casts of views, but a source converts its events before anything is stored.

**Why the upgrade cannot tell.** The stored key is the instant 20:00 UTC. A record with the key `2027-01-05 20:00Z` leaves the same row, which is right.

**Fix.** We had thought that workers do not know which release stored a source's rows. But a `key_version` below 4 shows that 0.3.0 or earlier created it. Such a source now stops before a record whose key the old rules may read as another time.
Keys with offsets, other zones and earlier years go on. It reads each key twice for that, if the key has a `timestamptz`. The stop is needless if the old release never stored such a key, or a newer source was given that version.

| Not built | Why |
| --- | --- |
| Deleting the key's old reading too | That time may be another key's, as 13:00 by the new rules is 12:00 by the old. |
| Reading such a source's keys by the old rules | New rows would be an hour off, and those that 0.4.0 stored would be missed. |
| Marking every older upsert source with a `timestamptz` | It would fail all the right ones too, whose texts have offsets. |

**What is left.** A stored time stays an hour off until its key's next record, and a second row that 0.4.0 added stays. The state cannot show either, and the records may be gone.

**Test.** `old-upsert-key-names-a-changed-zone.case`, which was seen to fail first. What is left has the expected failure `upgrade/upsert-value-that-names-a-zone-stays-an-hour-off.py`.

A tester of the stop found it needless for a date in the year of a zone's change but before that change, since whole years count as changed. That is not mended.
