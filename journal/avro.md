# Avro by way of JSON, and logging in to brokers

**Problem.** A second format needs all that the first has: matching names, converting to each column's type, NULLs, upserts' keys,
and taking back a half-read row. Written twice, the two would drift apart.

| option | ns for one of Marrowgate's orders | |
| --- | --- | --- |
| JSON itself, for comparison | 68 to 76 | |
| Avro's `GenericDatumReader`, without any conversion to columns | 96 to 248 | It allocates whatever length a record claims, so one damaged event could end a node with 2 GB of heap demand. |
| Walk the schema, write JSON, decode that | 576 to 770 | The first form. |
| **The same, with encoded names and cheaper timestamps** | 449 to 711 | Chosen. |

One thread, 200,000 events, three passes after warm-up, on a busy machine. I had guessed 300 ns. So Avro costs about half a microsecond
an event more than JSON, which is the price of one set of rules. Reading numbers and timestamps straight into the columns should
bring it near JSON's cost, with the text path kept for all other pairs of types. That is not built.

## When the registry does not answer

Rejecting an event because a service is down would turn an outage into missing sales. So a partition waits before a schema that it does
not know. But waiting for ever on "no such schema" would let one stray record that starts with a zero block its partition. The registry's
own denial is believed after four tries, and the event is kept whole among the rejected ones.

## Secrets in options, not in files

A path would have to exist on every worker, and on any that joins later. Kafka's own settings are not passed through either: several of them
name classes to load. That leaves changing a password. Without `ALTER SOURCE … SET` it would mean dropping all views, whose history Kafka
no longer has. I first planned a new generation for it, since a new reader would start from the plan's older offsets. That was not
needed: a paused source already closes its reader and keeps the positions.
