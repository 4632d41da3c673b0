# Tests on a stalling machine

**Problem.** Three full runs in a row each had one failure, a different one each time. Several threads compete for each CPU there, and a JVM can stand still for seconds.

**Method.** The tests that use real time ran repeatedly, up to ten JVMs on four CPUs. Their processes got `SIGSTOP` at random, for up to 4 s. In further runs an
agent delayed threads for up to 120 ms after they had handed work to another thread.

## Chance failures

No failure was the product's.

| Test | Cause | Seen | Now |
| --- | --- | --- | --- |
| `SessionCallsTest`, a pin that finds no whole epoch | The pin gives up after 100 looks, 100 ms apart. The client gave up after 20 s, so a machine at half speed failed it. | In 3 of 4 runs with frequent pauses | It waits for the 100 looks, and then for the error. |
| `ClearanceTest`, the wait for an excused gap | Deletes expired 8 s after the test's object was made. Setting up and a wait of 4 s both counted. | In 2 of 4 runs, with pauses of up to 7 s | A minute is left when reading begins. The test sees the wait begin, and then moves the reader's clock on by half of it. |
| `ReadingLoopTest`, a loop that computes for long | A loop's word that it is busy holds for a second, so a longer pause outdates it. | In 3 of 5 runs | The loop measures its own pauses. A failure counts unless one was over 300 ms, and then there is another attempt. |
| `ReadingLoopTest`, a long queue | The same. | No | It also takes a later answer. |
| `ChangesTest`, a step over rows that an epoch lacks | Its limit of 30 s was on the wall clock, and included loading 100,000 rows. | It took up to 24 s | The limit is on the CPU time of the steps. |
| `FollowedTest`, a query that takes minutes to plan | The same, for 2 s of CPU time. | It took up to 14 s | The limit is on CPU time. |
| `ReserveTest`, places for scans | A timeout of 200 ms could come before the refusal. | No | There is no timeout. The scan that gets a place must reach the shard, and is then cancelled. |
| `LockedTablesTest` | Its subscriber read nothing during a large write, and is rightly cut off after 30 s of that. | The write took up to 19 s | A thread reads all along, and checks every commit. |

The new `ClearanceTest`, `ChangesTest` and the first of `ReadingLoopTest` were each seen to fail with the rule that they check taken out of the product.

## A test that did not run

`GapRuleTest` had become a `@ParameterizedClass`. JUnit names the methods of such a class only as it runs them, so the runner listed none, and said nothing.
Its second half is now the subclass `LedGapRuleTest`. Both pass.
The listing now fails, and names the class, if JUnit finds one without methods. The test of that in `RunningJobTest` was seen to fail first.

## Wrong guesses

- I feared that the reader of `LockedTablesTest` could miss a whole large write, and had the test repeat a missed one. But the write lasts for many seconds, so I took that out.
  A run with three writes in a row showed the real weakness: it cut the subscriber off.
- `ClearanceTest` seeks before its methods set their conditions, which looked like a race. But a reader fetches nothing before its first poll.
- `TransactionTest` needs a timeout of 1 ms to end a long text. It also passes if the loop stands still until the text is parsed.
- `ReadingLoopTest.aLoopThatIsIdleOrHangsIsNotBusy` failed three times, but only the method caused that. The two signals give a parked thread 11 µs of CPU time, so it seems to compute.
  A garbage collection gives it none. The test is unchanged.
