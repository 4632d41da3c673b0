# R96: a renamed Protobuf message lost its heir

**Found by** a tester of [the fix for messages that are renamed at once](bug-messages-renamed-at-once.md).

**How it showed.** `Order` became `Sale` and gained a field, and `amount` became `cents` a version later. Old orders had NULL in `cents`, with no error.

**Cause.** Only the messages that were most like each other were paired. A merged message, a new part or a sibling could be more alike than the real heir.

**Fix.** `Succession` keeps every message that resembles the old one, unless a namesake or an only twin rules it out. If several remain, the names that they give a field are doubtful, so the source stops and asks.

The same NULL came if the heir did not resemble it at all, as when a number got a type of another kind. Such a message's numbers mean nothing. But if it has a field of the same name, that field's later names are doubtful too.

| Option | Verdict |
| --- | --- |
| Take every new message for a possible heir, by its numbers | Any two types that share a subject would stop the source. |
| Break ties by the position in the file | Files are reordered freely. |

**A wrong guess.** The first attempt was set aside, since its case hung at the first view. The case was at fault. Its source was named like its topic, so the step first waited for an offset, and a source without a view never advances.

**Cost.** A source stops once if two similar messages change their names and fields in one version, and a record lacks a column that either of them has for its field.

**The fix was slow.** A tester saw `CREATE VIEW` take 54 s for 80 similar messages that were renamed in each of 4 versions, and 5.9 s before. The pairing was worked out again for every message and every possible heir.
Now each pair of versions is compared once. Working out all histories for 40 such messages took 3.1 to 8.2 s, and takes 0.2 to 0.6 s. For 80 it takes 0.6 s, and for 30 messages in 30 versions 1 to 3 s. Each was measured once, on two CPUs.

**Four more shapes.** The same tester found that these still gave the NULL. In each, `amount` becomes `cents` in the last version.

| Versions | Why no heir was found |
| --- | --- |
| `Order`, then `Sale` and `Order`, then `Sale` | Only a message that begins exactly where another ends is paired with it. |
| `Order`, then `Sale`, then `Order` | The name returns. |
| `Order`, then `Sale` and an unrelated `Order` | The namesake rules the heir out. |
| `Order`, then a `Sale` with one field less and a `Return` with all of them | The twin rules the heir out. |

`Newcomers` has one rule for them, which also replaced that for messages without a resemblance. If a field leaves its message, then the names that new messages give a field of the same name are doubtful, however the messages were paired.
So a source stops if a type is removed, a younger type renames a field of the same name, and a column has the new name. In 20,000 random histories, the rule changed no sure name and lost no doubt.

**Left.** Each of these has the same schemas as a topic that only gains a second type of event, which must not stop its source.

| Versions | The harmless twin |
| --- | --- |
| `Order`, then `Sale` and `Order` for good | A new `Refund` renames its own `amount`. |
| `Sale` has `cents` from its start, and the old name stays, returns or has a twin | A new `Visit` has `page` under the number of `amount`. |

We did not let the numbers of new messages raise a doubt there. Most types share an `id = 1`, so removing one would stop nearly every source with several.
`message-and-field-renamed-beside-the-old-name.case` is the expected failure.

**Test.** `MessageVersionsTest`, `protobuf-message-with-several-heirs.case` and `protobuf-field-that-leaves-its-message.case`, which were seen to fail first.
