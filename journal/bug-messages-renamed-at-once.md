# Two Protobuf messages that were renamed at once hid a later rename of a field

**Found by** a tester of renamed fields, as a lead.

**How it showed.** `Order` and `Refund` became `Sale` and `Return` in one version, and `amount` became `cents` in the next. The first version's events had NULL in `cents`.

**Cause.** A message was followed only if exactly one new message resembled it, and a shared `id = 1` made both do so. One that is a part of another was never followed to a new name. In both cases its history ended in silence.

**Fix.** `MessageVersions` pairs the messages that are most like each other: by their names, then by equal fields, then by the number of shared ones. After a tie, the names that any candidate gives a field are doubtful, so the source asks.

**Not chosen.** A message's position in the file would break ties, but files are reordered freely.

**Test.** `protobuf-messages-renamed-at-once.case`, which was seen to fail first.

**Left, as R96.** A tester of this fix showed that a merged message, a new part or a sibling can take the real heir's place, which again leaves NULL.
We tried to keep all similar messages as candidates, unless a namesake or an only twin rules them out. The first view in `protobuf-message-with-several-heirs.case` then got no answer, and its connection failed.
That was not traced, so the attempt is not in the code, and the case is an expected failure.
