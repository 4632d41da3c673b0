# K8: Avro keys of the schema `bytes` lost a byte

**Found by** the review of 14958fd2.

**How it showed.** Such keys were rejected, or lost their first byte if that happened to fit as a length.

**Cause.** Confluent's serializer writes them without a length.

**Fix.** New sources have `key_version = '3'` and take the bytes whole. Older ones have stored rows under the other reading, so
they keep it where a length fits, and take only the other keys whole.

**Test.** `avro-bytes-key.case`.
