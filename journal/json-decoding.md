# Decoding JSON

**Problem.** The main job has about 3 µs of CPU for each event, and decoding touches every byte of every one. A second demand shapes the
design as much: a bad event must never swallow or change its neighbours. Whether it is rejected may depend on nothing but its own bytes, or
a replay would differ.

**Today.** Three decoders stand behind each other. The first learns the order of the fields and reads up to 128 events [a field at a
time](#a-field-at-a-time), in about 55 ns each. What it declines goes to a hand-written scanner, and what that declines goes to Jackson,
which alone may reject an event's syntax.

## Options

`bin/tidemark bench sources` decodes Marrowgate's mix from memory into vectors, on one thread. The
figures are its CPU nanoseconds per event, as the range of the three rounds after the first. The
machine (AMD EPYC, 32 cores) was shared with other work, with a load average of about 8.

| decoder, at 6e9329d | ns |
| --- | --- |
| Jackson, one parser a batch, told the field order, not checking where events end | 240 to 259 |
| Jackson, one parser an event, over strictly decoded characters (events with an escape) | 778 to 848 |
| a scanner that predicts the next field | 128 to 138 |
| the same, with spaces after colons and commas | 140 to 149 |
| the same, with a non-ASCII field | 180 to 196 |
| the same, with each event's fields in a new random order | 307 to 326 |

The first row is `JacksonPerBatch` in that commit. It is the best case for the library and is not
safe as it stands: `{"n":` followed by `2}` would be read as one event.

## The scanner, with Jackson behind it

The scanner runs first, and a Jackson parser of the event's own takes whatever it declines. The scanner never rejects, so Jackson alone
defines what is wrong and words the reason. It remembers the bytes that led up to each value, such as `,"item_id":`, which this page calls a
*lead*, and which lead came next. A right guess costs two word comparisons. Strings and digits are crossed eight bytes at a time. Text
columns that no view reads are checked but not copied. Both paths hand their values to the same conversion.

A seeded test damages 100,000 events, and requires that whatever the scanner accepts Jackson reads
alike, and that a scanner with a history decides as a new one does.

## What was wrong at first

The first scanner took only flat events with no escapes. One nested field that the source did not
even declare sent every event to Jackson. The scanner now checks and skips such values. Both versions
ran at the same time, at a load average of 33, which slows every row:

| events | before | after |
| --- | --- | --- |
| as produced | 152 to 169 | 157 to 181 |
| an unknown nested field | 1,221 to 1,347 | 212 to 224 |
| an escape in an unknown field | 867 to 943 | 171 to 232 |
| an escape in a declared column | 839 to 946 | 748 to 875 |

I had guessed 60 ns for the scanner. In a profile, finding the values and converting them take
about half each, so faster scanning alone cannot get there.

## A field at a time

In the main job's profile the scanner and its conversions were 7.1% of all CPU. Each field of an event
waits for the end of the one before, and passes two dispatches on its column's type. Generating code for
each order of fields would remove the dispatch but not the waiting, and each lane would compile it anew.

So the loops are turned inside out. A *shape* (`EventShape`) is an order of fields, learned from an event that was
accepted. It takes up to 128 events of a Kafka batch, and reads the first field of them all, then the
second. A loop then has one lead and one type, and its turns do not depend on each other. A lead that
is not there means NULL. An event whose cursor does not end at its closing brace goes to the scanner,
which writes over its row, so order is kept.

- An integer's loop does not look for a fraction: no lead starts with one, so the event is declined later.
- A timestamp with the minute and zone of the one before costs only its seconds.
- Four shapes are kept, for producers that differ. While none fits, they are tried ever more seldom.

`bench sources`' decoding, on one CPU of its own, in ns per event. The first column is the table above
and the scanner's later runs, not a run beside the second.

| events | scanner | shapes |
| --- | --- | --- |
| as produced | 128 to 138 | 55 to 56 |
| with spaces | 140 to 149 | 56 |
| a field missing from half | | 59 |
| a non-ASCII field | 180 to 196 | 76 to 77 |
| an unknown nested field | 212 to 224 | 92 to 94 |
| an escape in a declared column | 748 to 875 | 142 to 144 |
| fields in a new random order each time | 307 to 326 | 254 to 255 |

In the whole job, decoding with the walk over records went from 162 to 78 ns an event.

Timing each type then showed that floats and dates went through a `String` and a regular expression.
Floats now go to FastDoubleParser, and dates share the timestamps' code. An event with one random value
costs 13 to 34 ns for a bigint, 33 for a boolean, a date or a varchar, 46 for a timestamp, 55 for a uuid
and 57 for a double.

Wrong guesses:

- I expected 30 ns for the usual event. A field costs 7 ns, and the profile inside the loops is flat.
- Each word is checked against the array's end twice, by us and by its `VarHandle`. Writing our test
  so that the compiler could merge them changed nothing: 55 to 58 ns before, and 54 to 56 after.
- The JDK's `CharsetDecoder` checked non-ASCII text at 90 ns an event in one run and 189 in the next. A
  plain loop gives 77, and a test holds it against the JDK.

## Left open

Fields in an order that changes with every event cost five times as much as usual. Upsert sources
still decode an event at a time.
