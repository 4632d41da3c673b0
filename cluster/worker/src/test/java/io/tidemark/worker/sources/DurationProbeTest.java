package io.tidemark.worker.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.NeededDeletes;
import io.tidemark.plan.Relation;
import io.tidemark.plan.WantedColumns;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The source has read two partitions up to offset 10. Each event names a field by its place. */
class DurationProbeTest implements Connectors {
  private static final long[] ENDS = {10, 10};

  private long[] logStarts;
  private int open;

  @ParameterizedTest
  @CsvSource({
    "0, 0, 0:6 0:7 0:8 0:9 1:6 1:7 1:8 1:9",
    "10, 0, 1:6 1:7 1:8 1:9",
    "9, 12, 0:9",
    "10, 10, ''"
  })
  void itReadsTheLastEventsThatAreLeftAndThenLetsGo(long first, long second, String read) {
    logStarts = new long[] {first, second};
    Relation.Source source =
        new Relation.Source(
            new RelationId(100),
            "calls",
            List.of(new Column("took", SqlType.INTERVAL)),
            List.of(),
            Map.of("format", "avro"),
            false);
    EpochPlan.Feed feed =
        new EpochPlan.Feed(
            source.id(),
            "log",
            new int[2],
            ENDS,
            new int[2],
            null,
            true,
            0,
            NeededDeletes.NONE,
            null,
            false,
            List.of());
    List<String> fields = new ArrayList<>();
    try (DurationProbe probe = new DurationProbe(this, source, () -> {})) {
      probe.open(feed, new WantedColumns(new BitSet()), new int[] {0, 1});
      for (int i = 0; i < 5; i++) {
        probe.poll(fields::add);
      }

      assertThat(String.join(" ", fields)).isEqualTo(read);
      assertThat(open).isZero();
    }
  }

  @Override
  public SourceMonitor monitor(Relation.Source source) {
    open++;
    return new SourceMonitor() {
      @Override
      public Finding latest() {
        return new Found("log", logStarts, new long[] {20, 20}, 0);
      }

      @Override
      public void close() {
        open--;
      }
    };
  }

  @Override
  public SourceReader reader(Relation.Source source, BitSet columns) {
    open++;
    return new Reader();
  }

  /** Like Kafka's, it fails as a whole if one position lies before its partition's start. */
  private final class Reader implements SourceReader {
    private final Map<Integer, Long> positions = new TreeMap<>();
    private final Map<Integer, Long> limits = new TreeMap<>();

    @Override
    public void seek(String identity, int partition, long offset) {
      positions.put(partition, offset);
    }

    @Override
    public void unassign(int partition) {
      positions.remove(partition);
    }

    @Override
    public void limit(int partition, long endOffset) {
      limits.put(partition, endOffset);
    }

    @Override
    public int poll(int maxEvents, long horizonMillis, Sink sink) {
      if (failure().isEmpty()) {
        positions.forEach((partition, from) -> {
          for (long offset = from; offset < limits.get(partition); offset++) {
            sink.readDuration(partition + ":" + offset);
          }
        });
        positions.putAll(limits);
      }
      return 0;
    }

    @Override
    public long position(int partition) {
      return positions.get(partition);
    }

    @Override
    public Backlog backlog() {
      return new Backlog(0, UNLIMITED);
    }

    @Override
    public Optional<String> failure() {
      return Optional.of("events are gone")
          .filter(_ -> positions.keySet().stream().anyMatch(p -> position(p) < logStarts[p]));
    }

    @Override
    public void close() {
      open--;
    }
  }
}
