package io.tidemark.coordinator.epochs;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.Relation;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.Batch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;

/** Finds out whether a stopped source could go on, by opening a reader as a worker would. */
final class TrialRead implements SourceReader.Sink, AutoCloseable {
  private final SourceReader reader;

  TrialRead(Connectors connectors, Relation.Source source, SourceProgress progress) {
    reader = connectors.reader(source, new BitSet());
    long[] starts = source.gaps().past(progress.offsets());
    reader.needs(EpochPlanner.neededDeletes(source, progress, starts));
    int[] marks = Arrays.equals(starts, progress.offsets()) ? progress.marks() : new int[0];
    for (int partition = 0; partition < starts.length; partition++) {
      reader.seek(progress.identity(), partition, starts[partition]);
      reader.expect(partition, partition < marks.length ? marks[partition] : SourceReader.NO_MARK);
    }
  }

  /** Reads a little more, and returns whether it has failed or every partition has answered. */
  boolean isOver() {
    boolean answered = reader.backlog().oldestMillis() != SourceReader.Backlog.UNKNOWN;
    var _ = reader.poll(1, SourceReader.UNLIMITED, this);
    return answered || failure().isPresent();
  }

  Optional<String> failure() {
    return reader.failure();
  }

  @Override
  public void events(Batch events) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}

  @Override
  public void close() {
    reader.close();
  }
}
