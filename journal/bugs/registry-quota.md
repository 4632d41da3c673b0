# Sixteen Avro sources used up a registry's quota

**Found by** reading Confluent Cloud's limits, and shown on a stand-in that takes 75 reads a second. With a column that producers did not send yet, 39 of 56 looks found up to 11 sources `unreachable`, and views trailed by up to 17 s.

**Cause.** Each reader asks for its subject twice a second while a rename could fill a column, the leader once a second, and each source's monitor every 2 s. Nothing knew of the others, and a 429 changed nothing.

**Fix.** All requests of a node to one registry pass one `RegistryQueue`. Equal questions that have not been sent yet share an answer, and the monitors share their probe.
A 429 pauses them all, is tried twice more, and halves the node's rate, which then doubles every two minutes (`RequestPace`). Polls take turns within that rate, and the look-up of a new schema goes ahead of them.

In the same run the registry now gets 43 requests a second, no source is `unreachable`, and views trail by 1.5 s at most.

**Renames are as safe.** No answer about a subject is older than its question, and none counts for longer than before. A record that needs a recent one waits for it, and says so after 5 s.

| Not taken | Why |
| --- | --- |
| A fixed rate | It would delay a hundred sources on a registry that has no quota. |
| Answers that count for longer | More records would be read before a rename shows, and more views marked. |
| One question for all subjects | It needs the right to list them all, and not every registry has that call. |
| Only the leader asks | It would save the most, but readers would need its answers in their orders. |

**Tests.** `RegistryQuotaTest` and `RequestPaceTest`.
