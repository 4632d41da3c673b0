# K11: a dropped source's rejected events stayed under the source that took its name

**Found by** the review of 14958fd2.

**How it showed.** `DROP SOURCE orders` and a `RENAME` to `orders` left them in `tidemark.rejected_events`.

**Cause.** An event has only a name, and a source counted as the owner of all its names from its creation on.

**Fix.** `RejectionOwners` stores in each shard during which chunks each source had each name.

**Test.** `RejectionOwnersTest`.

**Cost.** A shard with rejected events stores one more key.
