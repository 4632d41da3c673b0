# Who writes to a socket

**Problem.** Each batch of queries needs one round trip between nodes. In the first version (commit b872d7c) a sender queued its message and
woke the connection's Netty loop, which wrote it. A round trip between two of our loops took 210 µs, but only 76 µs when the receivers ran
on Netty's threads. The four extra wake-ups cost about 33 µs each. We had guessed 10.

**Today.** A sender writes a small message to the socket itself when the socket is idle, unless the connection [uses
TLS](security.md#whose-tls). Bulk data stays on Netty's loops. Messages are encoded by position, without field names, and a node tries each
of a peer's last four addresses.

## The options

| Option | Round trip between two loops, median | CPU for it |
| --- | --- | --- |
| Always write on the connection's loop (b872d7c) | 209 and 210 µs | 168 and 171 µs |
| The sender writes a small message itself when the socket is idle (ccff288) | 140 and 163 µs | 122 and 140 µs |

Each figure is from 40,000 round trips of 40 bytes after a warm-up, on loopback, with both ends in one
process, on a busy machine with 32 cores (load average about 9). With receivers on Netty's threads both
take about 76 µs, so a receiver that never blocks should listen with `Runnable::run`.

The sender writes. It uses a duplicate of the descriptor, because Netty may close its own at any time,
and the number could then name a data file. Bulk channels stay on their loops, which send a burst with
few system calls. Spinning instead of sleeping would also save wake-ups, but spends CPU that ingest
needs; we did not measure it.

## Large payloads

Messages were CBOR at first. Its names took 2.6% of a loaded cluster's CPU (one profile at a million events a second, on a busy machine),
and a parcel under 2 kB, which most are in a short epoch, was copied four times. `MessageCodec` now writes a record's components by
position. Hand-written encoders would be faster still, but each new field would need two more lines that can be wrong.

Byte arrays of 256 bytes or more bypass the encoding. Each side copies them once, through a native buffer of 256 kB.
Bursts of 30 MB on one connection, in the same setting, with the CPU of both ends:

| Message | Rate | CPU for 1 GB |
| --- | --- | --- |
| 50 kB | 2.7 GB/s | 0.8 s |
| 1 MB | 2.2 to 3.3 GB/s | 0.6 to 0.7 s |

## Addresses that are out of date

A node hears addresses from its options, from each peer's greeting, and from the stored placement and log. The last
one heard used to win. The test that opens a stored cluster on other ports then hung in three runs of four: every node read
the old addresses from its disk after the right ones, and nobody could call anybody.

| Option | Why not, or why |
| --- | --- |
| First-hand addresses outrank stored ones | A first-hand address goes stale too, when a peer moves and has no reason to call. Not built. |
| Number each node's addresses | The number must survive a lost disk. Not built. |
| **Keep the last four, and try them in turn after a failure** | No caller has to say where it heard an address. A wrong one costs 50 ms, and the greeting refuses a wrong node. |

The same test then passed four runs of four.
