# Sinks and backups met the limits of managed services

**Found by** reading those services' documents, and shown on stand-ins. None of the services was tried.

| Fault | Fix | Test |
| --- | --- | --- |
| Confluent Cloud refuses segments under 50 MiB, so a first sink could not create its progress topic. | After any refusal it asks again with only the compaction that it needs. A fixed 50 MiB would have been a guess at the next service's minimum. | `ManagedBrokersTest` |
| If a broker failed to list its transactions, a sink described `__transaction_state` to learn whether that matters. The manual's rights do not cover that topic, so no slice opened. | If that is denied, it asks for the coordinators of 1,000 names with its own prefix. Their hashes are consecutive, so they reach every partition of that topic. | `ManagedBrokersTest` |
| Each slice of a failing Avro sink registered its schemas twice a second. | A node sends the same registration once a second at most, and all who wait get that answer. Keeping the id would hide a registry that has lost the schema. | `RegistryQuotaTest` |
| R2 takes one write of a name a second, and `CREATE BACKUP` writes one twice to test the fence. | A write that still gets 429 after the client's own retries is made again a second later. | `S3ObjectStoreTest` |
