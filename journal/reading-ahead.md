# Reading while the epoch is confirmed

**Problem.** With 64 clients each node's one loop was full while half of the cores idled, and the worst documented shape had 0.79 of PostgreSQL's rate.

**Today.** A short query is read at the newest epoch while that is being confirmed. The reply is held, and sent only if the same epoch is confirmed and rights and staleness
pass then. An early error is dropped, and the query is read again. **PostgreSQL's rate on every shape was missed**, and no saving of CPU for a look-up by key was shown.

`bench queries --engine-cores 7 --keys 1000000 --events 5000000 --seconds 2 --clients 64 --protocols prepared` ran once each way on a quiet machine, before the changes of the second table. The figures are rates over PostgreSQL's, whose own differed by up to half between the two runs.

| | price_check | whole_row | storefront | storefront_group | seller_page | text_prefix | index_range | deep_page |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Earlier runs, on other machines | 0.96 | 0.90 | 1.33 | 0.79 | 0.88 | 0.58 | 0.66 | 0.49 |
| **Reading ahead** | 0.87 | 0.88 | 1.44 | 0.96 | 1.08 | 0.93 | 0.80 | 0.46 |
| And a loop for each CPU, which was not kept | 0.79 | 0.99 | 1.08 | 1.37 | 0.98 | 0.87 | 0.74 | 0.61 |

A full loop spends about 12 µs on a price_check. System calls are 56% of that, the look-up 11% and reading the request 9%. So no change in Java can double its rate.
A prefix needs a seek in each of 8 shards, and a page of an index in 16, at about 1.1 µs each.

| further change | what it gained by itself, on busy CPUs |
| --- | --- |
| A full loop gives reads of over 8 µs to the node's other CPUs (`Offloader`). | Medians of three, with 21 clients on one node: storefront_group went from 10,600 to 13,100 a second, text_prefix from 31,900 to 34,800, and deep_page from 25,200 to 30,900. The two sides were not run in turn, and the worst new runs of the last two were slower than the old. |
| Look-ups stay in joint runs when their keys are on other nodes, or when an unrelated view has an error. | Not measured |
| A text that differs from a known one only in digits skips the lexer (`Lookalike`). | Not measured. Lexing was 2.4% of the loops' time in the main job, where a twentieth of the queries need it. |
| Fetching the leaves of all of a query's seeks first | Nothing: 91 to 100 µs for storefront_group became 99 to 103. One search already fetches a leaf's 16 lines at once. Not kept. |

A template of bytes for Bind was not built. It could save about 5% of a loop's time.

A serving node reads ahead only at an epoch that its replicas hold. At first it did so at any that it had heard of, missed, and waited 30 ms to ask again. Beside repeated updates of 20,000 rows,
700 point queries a second then had a p99 of 35 to 39 ms, and now have 6.7 to 7.9 ms. Those are three stretches of 6 s after a warm-up, in one run each on four CPUs.

## Sending on other threads

Sends are the largest part of a full loop's time, so such a loop now gives each round's replies to the threads that make its costlier reads. They write to a duplicate of the
socket's descriptor, which no other client can come to own, and the loop takes back what has not gone out before it writes anything else (`LentSocket`). Encrypted replies stay on the loop.

One node and PostgreSQL took turns on three CPUs of a busy machine, with 21 clients. The figures are rates over PostgreSQL's.

| | price_check | deep_page |
| --- | --- | --- |
| The loop sends, one run after 5 million events | 0.93 | 0.42 |
| **Other threads send**, three runs after 2 million | 1.33, 1.29, 1.25 | 0.55, 0.54, 0.58 |

The node then answered 61,000 to 71,000 price_checks in a CPU second, against 74,000. A loop that is not full hands nothing over.
Two later runs after 5 million events also had cheaper seeks and formatting. They gave price_check 1.41 and 1.31, whole_row 1.28 and 1.27, storefront_group 1.17 and 1.20, text_prefix 1.14 and 1.19,
deep_page **0.61 and 0.62**, and index_range **0.45 and 0.53**, or 0.72 and 0.91 by itself in runs of 4 s rather than 2. Three nodes were not run.

deep_page has not regressed: [it had 0.49](small-reads.md#what-limits-64-clients) when storefront_group's 0.79 was called the worst. It takes 73 µs against PostgreSQL's 47. Seeks in 16 shards are a
third of that, and merging them a tenth. Keeping merged stretches of an index for each epoch would remove both, but only where thousands of queries an epoch fall into
one part of it, or nothing changes. That was not built.
