# M14: tiny Avro events still kill a node

**Found by.** A tester of the fixes to the decoders.

**How it showed.** A backlog of 10-byte events, each an array of 40,000 nulls, ended a node with `OutOfMemoryError`.

**Cause.** By reading: the fix of [C11](bug-C11-long-array-kills-nodes.md) does not weigh records under 2 KiB, which may still grow to 256
KiB.

**Fix.** None yet.
