# Testing that sources meet by arrival

A model that had not written [the gate](../sources-meet-by-arrival.md) or [the pacing](../pacing-by-cuts.md) read both for counter-examples, and then ran real nodes against Kafka. Each topic got an event with its time of
arrival ten times a second, and each view showed the latest of each source. One source came through a proxy that could delay or hold its bytes. All figures are of single runs, on four CPUs that other work shared.

## What broke

| Find | Kind | Now | Test |
| --- | --- | --- | --- |
| After an upgrade from 0.5.0, a view was read with its sources 11 s apart, until the first commit | Wrong answer | That epoch is judged by its proofs of freshness | `AlignmentGateTest.anEpochOfAnEarlierRelease…` |
| A proof of freshness by a former leader's clock, or from before the clock fell, let a source seem to keep up | Wrong answer for up to 2 s, if the fall matches the lag. Shown only in a unit test. | Such proofs do not count, and the cuts decide | `aProofByAnotherLeadersClock…`, `norDoesOne…` |
| A broker that is far away had its views refused | Refusal | See below | `aFarBrokerGivesCuts…`, `ManyTopicsTest.theRequestsOfARound…`, `FetchSizeTest` |
| A spike in one source had its joined views refused | Refusal | See below | `AlignmentTest.readsGoOnAfterASpikeInOneSource` |
| While a new view read one source's history, every transaction waited 2 s, whatever it read | Stall | Views that are being built do not count | `AlignmentWaitsTest.noTransactionWaits…` |
| A subscription that a skew ended named no source | Error | It gives the cause | `SkewedSubscriptionTest` |
| The promise counted events behind an open Kafka transaction as arrived | Manual | It says that they are not | |

### Far brokers

There were three causes. A monitor's round took five round trips, one after the other. An answer that took over 0.5 s was in no cut. And a round trip of over 0.25 s passed for a slow link, so fetches shrank to 64 KB.

| Round trip | Before | After |
| --- | --- | --- |
| 0.15 s, after a pause of both sources | No cuts, so reads waited for the whole backlog | None waited over 0.13 s |
| 0.3 s, steady | Reads waited up to 3.1 s, and a transaction was refused | None waited |
| 0.6 s, steady | All refused, mostly as unreachable | None waited |
| 0.6 s, after a pause of both | All refused | With the first two fixes, refused for most of 50 s. With the third, caught up in 12 s, and none was refused or waited over 1.7 s. |
| 0.8 s and 1 s, steady | Not run | None waited at 0.8 s. At 1 s they waited up to 0.9 s. |

A round's requests now follow each other on one connection, which keeps their order. Sending each as soon as it is asked was rejected: topics whose rounds are out of phase would no longer share requests, and an overloaded broker
would get more of them. One longer round for all sources was rejected too, since one far broker would then delay the cuts of all others.

### A spike in one source

A source that kept up, and had a view of its own, went on without its partner, unless a critical view tied them. So a normal view over both could not be read for the whole backlog. It now waits, and its own views are stale for that time.
A view that allows skew gives the former behaviour. A source still goes on if its partner is held for a view or for disk, was already over 2 s behind, or is outranked by priority.

## What held

With one source cut off for 26 s, and with the node paused for 12 s, no answer had its sources over 1.9 s apart. That covers point reads, transactions, pins, a subscription, a sink, a view over a view with an index,
a join of two views, a join of two upsert sources and a scalar subquery. Each refusal of a read named the source, and no granted pin failed. After a pause of all sources, 13 s of catching up refused nothing.
A new view over a source that had never been read was in step from its first read.

The three former reproductions of R94 and R111 hold, in one run each. After the fix, the upgrade from 0.5.0 refused the skewed view from its first read, and served one over two reachable sources in step.

## What is left

- Events that arrive within one cut, and take over 10 s to read, get refusals while another source has any in that cut. That follows from the exact rule for backlogs.
- An epoch of 0.5.0 inside a backlog that nobody watched has equal proofs, so it counted as in step until a source moved. That was fixed afterwards, with `AlignmentGateTest.butNotIfTheyWereEquallyFarBehind`.
- If a machine's clocks both stand still, as in a suspend, the events of that time seem to arrive at once.

## Not tried

Closed windows, long Kafka transactions, added partitions, replacements and restores were only read, and their existing tests run. No node ran with a wrong clock. No real cluster had more than one node, so a change of leader ran only in the simulation, and no serving node was tried.
Neither were the shared scripts on clocks, several brokers, groups, writes that read such a view, or the full load tried.
