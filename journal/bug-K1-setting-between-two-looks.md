# K1: a setting that changes between two looks still hides a delete

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it shows.** A node is frozen for 3 s, in which `delete.retention.ms` is lowered, the cleaner meets an unread delete, and the setting is raised again. The key stays.
`testing/known-bugs/sources/retention-changed-between-two-looks-hides-a-delete.py` shows it on a real broker.

**Why it is open.** The source sees a day's retention at both looks, and a gap. Either the cleaner removed an overwritten value, or it removed that delete. Kafka gives settings no version,
and a removed record leaves no key. A stop would hit every upsert source that trails the cleaner. Stopping after each short break in the watch would narrow the window from 5 s to 0.2 s,
but stop sources at ordinary failovers. Only comparing all stored keys with the whole topic after each gap could tell, which was not built.
