package io.tidemark.worker.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Each epoch reads up to the time that was reported, as beside another source that waits there. */
class SourcePositionTest implements Connectors, SourceReader.Sink {
  private static final long GAP = 60_000;

  @Test
  void aReaderWhoseGuessesAreTooEarlySoonReportsManyEventsAhead() {
    var source =
        new Relation.Source(
            new RelationId(0), RelationHeader.inPublic("s"), List.of(), List.of(), Map.of(), false);
    try (SourcePosition position = new SourcePosition(this, source, () -> {})) {
      position.assign(
          "log", new WantedColumns(new BitSet()), new int[1], new long[1], new int[1], false);
      int read = position.poll(Integer.MAX_VALUE, 0, this);
      for (int epoch = 0; epoch < 20; epoch++) {
        position.intake.add(read);
        position.intake.turn();
        read = position.poll(Integer.MAX_VALUE, position.unread().nearMillis(), this);
      }

      assertThat(read).isGreaterThanOrEqualTo(500);
    }
  }

  @Override
  public SourceMonitor monitor(Relation.Source source) {
    throw new UnsupportedOperationException();
  }

  @Override
  public SourceReader reader(Relation.Source source, BitSet columns) {
    return new EarlyGuesser();
  }

  @Override
  public void events(Batch batch) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}

  /** Reads an endless log with an event each minute. */
  private static final class EarlyGuesser implements SourceReader {
    private long position;

    @Override
    public int poll(int maxEvents, long horizonMillis, Sink sink) {
      int count = Math.clamp(horizonMillis / GAP + 1 - position, 0, maxEvents);
      position += count;
      return count;
    }

    @Override
    public Backlog backlog() {
      return new Backlog(Integer.MAX_VALUE, position * GAP);
    }

    @Override
    public long millisAfter(long events) {
      return position * GAP;
    }

    @Override
    public long position(int partition) {
      return position;
    }

    @Override
    public Optional<String> failure() {
      return Optional.empty();
    }

    @Override
    public void seek(String identity, int partition, long offset) {}

    @Override
    public void limit(int partition, long endOffset) {}

    @Override
    public void unassign(int partition) {}

    @Override
    public void close() {}
  }
}
