# Decoding JSON

## Problem

The main job has about 3 µs of CPU for each event, and decoding touches every byte of every one.
A second demand shapes the design as much: a bad event must never swallow or change its neighbours,
and whether it is rejected may depend on nothing but its own bytes, or a replay would differ.

## Options

`bin/tidemark bench sources` decodes Marrowgate's mix from memory into vectors, on one thread. The
figures are its CPU nanoseconds per event, as the range of the three rounds after the first. The
machine (AMD EPYC, 32 cores) was shared with other builds, with a load average of about 8.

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

## Choice

The scanner runs first, and a Jackson parser of the event's own takes whatever it declines. The
scanner never rejects, so Jackson alone defines what is wrong and words the reason. It remembers the
bytes that led up to each value, such as `,"item_id":`, and which lead came next; a right guess costs
two word comparisons. Strings and digits are crossed eight bytes at a time. Text columns that no
view reads are checked but not copied. Both paths hand their values to the same conversion.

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

## Left open

An escape in a declared column still costs five times as much, and some producers escape all
non-ASCII text. Fields in an order that changes with every event cost more than twice as much.
