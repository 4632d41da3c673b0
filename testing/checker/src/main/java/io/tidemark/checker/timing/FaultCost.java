package io.tidemark.checker.timing;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry.Fault;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.model.KafkaLog;
import io.tidemark.checker.schema.Query;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What clients noticed of a fault. Times are in microseconds.
 *
 * @param stall the longest time without a new epoch that began while the fault lasted
 * @param stallOnHealing the same from then until the next fault
 * @param staleFor from the fault's start until the last answer that trailed by 2 s
 * @param failures the small queries that failed on gateways that the fault did not hit
 * @param longestWait of those queries, failed or not
 */
public record FaultCost(
    Fault fault, long stall, long stallOnHealing, long staleFor, long failures, long longestWait) {
  /** The promised freshness. */
  public static final long FRESH = 2 * Clock.SECOND;

  private static final Set<Query> SMALL = EnumSet.of(Query.OFFSETS, Query.KEY, Query.COUNTER);

  public static List<FaultCost> of(History history) {
    KafkaLog log = new KafkaLog(history);
    List<Read> probes =
        history
            .all(Read.class)
            .filter(read -> read.mode() == Mode.LATEST && SMALL.contains(read.query()))
            .toList();
    return history.faults().stream().map(fault -> measure(fault, history, log, probes)).toList();
  }

  private static FaultCost measure(Fault fault, History history, KafkaLog log, List<Read> probes) {
    long end = Math.min(history.nextFaultAfter(fault.start()), history.finish());
    long lastStale = fault.start();
    long failures = 0;
    long longestWait = 0;
    for (Read read : probes) {
      Call call = read.call();
      if (call.end() < fault.start() || call.end() >= end) {
        continue;
      }
      if (read.query() == Query.OFFSETS && call.succeeded() && log.lag(read) >= FRESH) {
        lastStale = Math.max(lastStale, call.end());
      }
      if (!fault.gateways().contains(call.gateway())) {
        failures += call.succeeded() ? 0 : 1;
        longestWait = Math.max(longestWait, call.end() - call.start());
      }
    }
    return new FaultCost(
        fault,
        longestStall(history, fault.start(), fault.healed(), end),
        longestStall(history, fault.healed(), end, end),
        lastStale - fault.start(),
        failures,
        longestWait);
  }

  /**
   * Measures the gaps that begin between two times, up to an end at which the next fault starts.
   */
  private static long longestStall(History history, long from, long to, long end) {
    long longest = 0;
    long last = from;
    for (long sighting :
        history.commitSightings().subSet(from, false, Math.max(from, end), false)) {
      if (last >= to) {
        return longest;
      }
      longest = Math.max(longest, sighting - last);
      last = sighting;
    }
    return last < to ? Math.max(longest, end - last) : longest;
  }
}
