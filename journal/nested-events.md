# Nested events

**Problem.** A marketplace's events have objects inside them, and orders have lines. Views must read them with PostgreSQL's results, and the
main job may cost at most a quarter more than with flat events.

**Today.** A `jsonb` value is an object that holds the text which PostgreSQL would print. Constant paths into a source's column are decoded
by the same loops as flat fields, and the document is then never built. A function that returns rows is planned as an expression that gives
an array, under one operator that unnests arrays.

## How a jsonb is held

These options were judged by their results, and only the last was built.

| option | what goes wrong |
| --- | --- |
| Normalized text in a vector of bytes | Keys, hashes and comparisons go by the vector's class. `1.0` would differ from `1`, and the order would not be PostgreSQL's. |
| A binary tree with offsets, as PostgreSQL has | Look-ups are faster in large documents, but every event needs more work, and every answer a conversion. |
| **Normalized text in an object, with a key encoding of its own** | A look-up scans, and each value is an allocation. |

`json` shares the scanning code, on the text as it was written. The parser is written by hand because Jackson would decode each string and
write it again, and cannot sort names without a tree.

## Paths

The schedule collects the paths of all edges that start at a source, each with the cast that follows it, and gives the reader a further
column for each. A use becomes `coalesce(that column, the original expression)`. The reader then has a free choice for each event. It fills
the paths and leaves the document NULL, or it delivers the document and leaves the paths NULL.

That choice is what keeps the fast way simple. It declines whatever is unusual: a repeated name, another order, a cast that fails. The view
then computes the value, or the error, as it would have anyway. The first plan had a column of errors beside each path and a reader that
evaluated every case itself. It was dropped unbuilt, since it would have held the rules of each operator twice.

[A learned order of fields](json-decoding.md#a-field-at-a-time), or shape, already matches the bytes before each value, such as `,"price":`.
For nested fields those bytes take in the braces, as in `},"item":{"id":`. Such a lead may not be missing, or the leads after it would match
at another depth. So an event that lacks an object which its shape has takes the slow way. `PathsTest` damages events at random, and
compares both ways.

The figures are nanoseconds for an event, decoded from memory by a throwaway program on a busy machine, as the best and worst of nine rounds:

| event | ns |
| --- | --- |
| Five flat fields | 43 to 49 |
| The same, with four of them as paths | 71 to 91 |
| The same, with the document built | 412 to 786 |
| That, and four operators on it | 1,171 to 3,958 |
| Three lines, unnested, with three fields each | 1,681 to 6,262 |

The rows come from different runs, and the load changed between them, so they give only sizes. Building the document took 941 to 1,192 ns
while its fields were sorted as a list of objects.

The main job ran flat and `--nested` in turn on a quiet 32-core machine, at 1.5 million events and 30,000 queries a second, with 5 million keys
and 8 engine cores, for 12 s after 22 s of warm-up. Flat runs took 3.53 and 3.57 CPU seconds per million events, and nested ones 3.29 and
3.11, with every answer right. A first pair ran past its time limit and gave no figure. Nested events are not cheaper: the difference is
the noise of such short runs, which hides the 30 ns or so that paths add. On a busy machine at a million events a second, one nested run
took 5.24 and one flat run 4.26, but the flat one was catching up with a backlog, which lowers the cost of each event.

## Unnesting

In a view it is a node that stores nothing, with the same backlog as a wide cross join. That costs one exchange of the rows. Unnesting on the
edge, in the lane that decodes, would save it. But an edge is one row in and at most one row out to everything that tracks keys and
failures, and it has no place to put off a burst. An order's lines therefore cost many times what flat fields do. The next step would be to
decode an array of objects into one array for each wanted field, as paths are.

A `LATERAL` item that reads no table is stacked on its left side. Any other goes through the general decorrelation of subqueries.
