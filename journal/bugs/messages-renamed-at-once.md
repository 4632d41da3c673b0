# Two Protobuf messages that were renamed at once hid a later rename of a field

**Found by** a tester of renamed fields, as a lead.

**How it showed.** `Order` and `Refund` became `Sale` and `Return` in one version, and `amount` became `cents` in the next. The first version's events had NULL in `cents`.

**Cause.** A message was followed only if exactly one new message resembled it, and a shared `id = 1` made both do so. One that is a part of another was never followed to a new name. In both cases its history ended in silence.

**Fix.** `MessageVersions` pairs the messages that are most like each other: by their names, then by equal fields, then by the number of shared ones. After a tie, the names that any candidate gives a field are doubtful, so the source asks.

**Not chosen.** A message's position in the file would break ties, but files are reordered freely.

**Test.** `protobuf-messages-renamed-at-once.case`, which was seen to fail first.

That fix caused [R96](R96-message-loses-its-heir.md), whose own fix no longer goes by likeness alone.
