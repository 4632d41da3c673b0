# N9: a backfill from the archive went by the registry

Found by a model that tested release 0.6.0's history, in three forms. A Protobuf rename and an Avro alias gave NULL once the registry had lost their versions. An id that a rebuilt registry had given to another schema swapped two columns.

**Cause.** The archive's copies were used only for an id that the registry lacked. Renames came from the registry's subject alone.

**Fix.** With each new id the archive keeps all versions of its subject, also those that no record names. Readers of the past add the lost ones to the registry's, and so does the leader's survey, or it would mark what they have read rightly. For archives of 0.6.0 the copies by id stand in. If the registry and the archive differ about an id, the archive is right where the registry's schema is none of the topic's. Otherwise records of both kinds may lie in the topic, and the backfill waits and says why.

**Cost.** A backfill of records with schemas waits while the archive's store is away, even if Kafka has them all.

**Tests.** `ArchivedPastTest#aBackfillKnowsOfARenameThatTheRegistryHasLost` and `#anIdThatIsUsedAgainMisreadsNoArchivedRecord`.

**Left.** Reading both meanings of one id would need the schemas of each file, and not of the archive.
