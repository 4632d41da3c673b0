# M14: tiny Avro events killed a node

**Found by.** A tester of the fixes to the decoders.

**How it showed.** A backlog of 10-byte events, each an array of 40,000 nulls, ended a node with `OutOfMemoryError`.

**Cause.** The fix of [C11](C11-long-array-kills-nodes.md) did not weigh records under 2 KiB, which may still grow to 256 KiB.

**Fix.** Every record is weighed. A small one is measured if its schema has arrays, maps or very many names. Otherwise it weighs its
own bytes and its schema's names.

**Test.** `AvroSizeTest.aTinyValueWeighsWhatItComesTo`.

**Cost.** Small events whose schema has an array or a map are walked twice.
