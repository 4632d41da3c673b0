# Who is refused in a spike

**Problem.** [Shedding](shedding-spikes.md) had one queue, and so refused ordinary clients along with a spike. With their retries they had a p99 of 4.2 s, against 0.12 s when nothing was shed.

**Today.** Each session learns its usual rate while there is no spike (`Habit`). In a spike it is allowed twice that, and an even share of the loop's usual rate. What that covers
goes into a queue that is served first and not shed. So the allowances together are at most three times the usual rate. Outside a spike there is one queue, as before.

| option | verdict |
| --- | --- |
| An equal share for each connection, as in fair queueing | Not built. At the standard load it gives each 6.5 queries a second, and an ordinary one needs 6.25. A spike with more connections would win. |
| By user or by `application_name` | Not built. Many services share one user, and few set a name. |
| A fixed floor for each connection | Not built. Enough connections would fill the first queue, which nothing sheds. |
| A free first statement for a new connection | Not built. A spike with a connection for each query could not be shed. |
| **Twice the session's own rate, and a share of the loop's** | Below |

Two other things made a try wait. While a worker was strained the queue stood still, refusals included. And while ingest was behind, a loop could not answer twice its usual rate
within its share, took that for the spike's end, and let everything wait. Refusals now go on in the first case, and count towards the spike in the second.
Since allowances cover a burst that is spread over many sessions, shedding also begins after 4,096 statements of excess, and not 8,192.

## What failed

`AdmissionTest`'s fake clock showed these.

- Statements were sorted only as they arrived, so 316 ordinary ones that the spike's start found waiting were refused. The queue is now sorted at that moment.
- All sessions joined a spike together, and so earned their next statement together. Each such wave of 800 held ordinary statements up for 40 ms. Each session now starts at another fraction of a statement.
- A loop that could answer twice its usual rate, but not three times, filled the first queue, which nothing sheds. Ten seconds into a sixfold spike on pooled connections, ordinary statements
  still waited 0.55 to 5 s. While that queue is late, it now takes only sessions that have half of their first allowance left, and they wait 1 to 5 ms. The longest wait at the spike's start fell from 1.0 to 3.3 s to 0.1 to 0.7 s.
  Asking for half of the *whole* allowance, the even share included, had most ordinary sessions refused once, since they begin with less.

## Runs

    bin/tidemark bench overload spike --generator --nodes 1 --rate 200000 --queries 10000 --connections 800 \
        --engine-cores 2 --memory 4g --keys 500000 --warmup 20 --samples 0

Each build ran once, on a busy machine. The old one was stopped at the spike's end, so its answers were not checked. The new one's were all right.

| | one queue | allowances |
| --- | --- | --- |
| Ordinary queries refused, a second | 3,100 to 8,400 | 0 |
| Their p99 with retries, in each 5 s of the spike, ms | 413 to 2,279 | 11 to 31, and 67 at the start |
| A try's p99, ms | not taken | 28 |

The new build answered 24,871 queries a second and refused 8,906, and its worst lag was 0.4 s. **The standard load has not been run**, so B2 stays open.

In an earlier run with half of the events and 8,000 queries, the loop could answer all that the spike's connections sent. After half a minute it took their rate for usual,
and all clients then waited about 20 ms.
