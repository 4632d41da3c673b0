package io.tidemark.bench.overload;

import io.tidemark.bench.failover.Second;
import io.tidemark.bench.watch.StorageWatcher;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/**
 * One second of a run.
 *
 * @param events how many the tables hold at its end
 * @param answered the latencies of the queries that were answered, in microseconds
 * @param tries how long after it was sent each try got its rows or its error, in microseconds
 * @param refused how many queries got 53000
 * @param failed how many got any other error
 * @param memoryBytes resident in the largest node, or in the largest store if the nodes are remote
 * @param openFiles the most that one local node has, sockets included
 */
record Point(
    Second worst,
    long events,
    Histogram answered,
    Histogram tries,
    long refused,
    long failed,
    long memoryBytes,
    long openFiles,
    StorageWatcher.Stored stored) {
  static final String CSV_HEADER =
      "unix_ms,stall_ms,lag_ms,events,answered,p99_us,refused,failed,memory_bytes,open_files,disk_bytes,live_bytes,try_p99_us";

  String csv() {
    return LongStream.of(
            millis(),
            worst.stallMillis(),
            worst.lagMillis(),
            events,
            answered.getTotalCount(),
            answered.getValueAtPercentile(99),
            refused,
            failed,
            memoryBytes,
            openFiles,
            stored.diskBytes(),
            stored.liveBytes(),
            tries.getValueAtPercentile(99))
        .mapToObj(Long::toString)
        .collect(Collectors.joining(","));
  }

  long millis() {
    return worst.endMillis();
  }
}
