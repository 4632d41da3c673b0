# R96: a renamed Protobuf message lost its heir

**Found by** a tester of [the fix for messages that are renamed at once](messages-renamed-at-once.md).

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

`CREATE VIEW` also takes longer where many similar messages are renamed in each version. A tester of this fix measured each once:

| Messages | Versions | Before | After |
| --- | --- | --- | --- |
| 40 | 4 | 1.0 s | 3.1 s |
| 80, beside other cases | 4 | 5.9 s | 54 s |
| 30, beside other cases | 30 | 5 s | Over 60 s |

**Left.** That tester found four more shapes that give the NULL, as they did before the fix. In each, `amount` becomes `cents` in the last version.

| Versions | Why no heir is found |
| --- | --- |
| `Order`, then `Sale` and `Order`, then `Sale` | Only a message that begins exactly where another ends is paired with it. |
| `Order`, then `Sale`, then `Order` | The name returns. |
| `Order`, then `Sale` and an unrelated `Order` | The namesake rules the heir out. |
| `Order`, then a `Sale` with one field less and a `Return` with all of them | The twin rules the heir out. |

`message-renamed-beside-its-old-name.case` and `message-and-field-renamed-beside-the-old-name.case` are the expected failures.

**An attempt that was undone.** c227ab46 had one rule for the four shapes: if a field leaves its message, the names that new messages give a field of the same name are doubtful.
In 20,000 random histories it changed no sure name and lost no doubt, but that check did not look for needless doubts. A tester of the decoders found two faults:

- Six harmless histories, which 0.4.0 serves rightly, stopped their source or failed its views. One only deleted an unused type, and another added a type long after an unrelated rename.
- It helped only with unread events. If the source had read the old ones, a new or replaced view still had the NULL, with no error. The older doubts have that gap too.

There was no time to test a narrower rule. The attempt also compared each pair of versions only once, which removed the delay above. That was part of the same rewrite, and was undone with it.
`MessageVersionsTest` keeps the six histories, which must raise no doubt.

**Test.** `MessageVersionsTest` and `protobuf-message-with-several-heirs.case`, which were seen to fail first.
