# Avro by way of JSON, and logging in to brokers

**Problem.** A second format for events needs all that JSON has: matching names, converting to each column's type, NULLs, upserts' keys, and
taking back a half-read row. If those rules were written twice, the two would drift apart.

**Today.** The Avro reader walks the writer's schema, writes each event as JSON, and gives that to the JSON decoder. This costs about half a
microsecond more for each event. A partition waits while its schema cannot be fetched, and a source's secrets are options that
`ALTER SOURCE` can change.

## Decoding

| option | ns for one of Marrowgate's orders | verdict |
| --- | --- | --- |
| JSON itself, for comparison | 68 to 76 | |
| Avro's `GenericDatumReader`, without any conversion to columns | 96 to 248 | It allocates whatever length a record claims, so one damaged event could end a node with 2 GB of heap demand. |
| Walk the schema, write JSON, decode that | 576 to 770 | The first form. |
| **The same, with encoded names and cheaper timestamps** | 449 to 711 | Chosen. |

The figures are from three passes over 200,000 events after a warm-up, on one thread of a busy machine. I had guessed 300 ns. So Avro costs
about half a microsecond an event more than JSON, which is the price of one set of rules. Reading numbers and timestamps straight into the
columns should bring it near JSON's cost, with the text path kept for all other pairs of types. That is not built.

## When the registry does not answer

Rejecting an event because a service is down would turn an outage into missing sales. So a partition waits before a schema that it does
not know. The first form believed "no such schema" after four tries, so that one stray record that starts with a zero could not block its
partition. That was wrong: a registry with access rules gives the same answer, 40403, to a login that has lost a right, and eight seconds of
that rejected valid events for good.

| option | why not |
| --- | --- |
| Believe the denial after a longer time | Any time is shorter than some outage, and the loss is silent. |
| Believe it while the topic's own subject can be read | Records may be written under other subjects, each with its own rights. |
| **Wait, say why, and let an operator choose `unknown_schema = 'reject'`** | Chosen. A stray record blocks its partition until someone acts, but visibly, and it holds no other source back. |

References are followed by the reader, subject by subject. Asking for `?format=resolved` saved those calls, but one registry ignores it and another answers 501.

## Logical types follow the column

One spelling for each logical type was wrong in both directions. A `bigint` column stopped reading a long once its producer marked it
as a timestamp, and Debezium's microseconds, which carry only a `connect.name`, were read as seconds by an `interval`. The writer now knows which column a field feeds.

## Secrets in options, not in files

A path would have to exist on every worker, and on any that joins later. Kafka's own settings are not passed through either: several of them
name classes to load. That leaves changing a password. Without `ALTER SOURCE … SET` it would mean dropping all views, whose history Kafka
no longer has. I first planned a new generation for it, since a new reader would start from the plan's older offsets. That was not
needed: a paused source already closes its reader and keeps the positions.
