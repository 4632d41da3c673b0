package io.tidemark.coordinator.topic;

import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.KeyPrints;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.BitSet;

/** The {@link KeyPrints} of some stored rows, from which a reader strikes those that it meets. */
final class UnseenKeys implements SourceReader.Sink {
  private final long[] prints;
  private final BitSet unseen = new BitSet();
  private final KeyCodec codec;
  private final int width;
  private final BytesVector keys = new BytesVector();

  UnseenKeys(Relation.Source source, long[] prints) {
    this.prints = prints;
    Arrays.sort(prints);
    unseen.set(0, prints.length);
    codec = KeyCodec.of(source.types(), source.primaryKey());
    width = source.columns().size();
  }

  boolean isEmpty() {
    return unseen.isEmpty();
  }

  /** Returns whether it has a row in the same version. */
  boolean has(long print) {
    int index = Arrays.binarySearch(prints, print);
    return index >= 0 && unseen.get(index);
  }

  @Override
  public void events(Batch events) {
    keys.clear();
    codec.encode(events.columns(), null, events.size(), keys);
    long[] partitions = ((LongVector) events.column(width + Upserts.PARTITION)).values;
    BytesVector notes = (BytesVector) events.column(width + Upserts.NOTE);
    for (int row = 0; row < events.size(); row++) {
      strike(KeyPrints.of(keys, row, (int) partitions[row], RecordNote.of(notes, row)));
      strike(KeyPrints.of(keys, row, (int) partitions[row], null));
    }
  }

  private void strike(long print) {
    int found = Arrays.binarySearch(prints, print);
    int index = found < 0 ? -1 - found : found;
    while (index > 0 && prints[index - 1] == print) {
      index--;
    }
    while (index < prints.length && KeyPrints.withoutVersion(prints[index]) == print) {
      unseen.clear(index++);
    }
  }

  /** No record stops the reader. One that is rejected still gives its key. */
  @Override
  public RejectedOffsets.Verdict verdictOn(int partition, long offset) {
    return RejectedOffsets.Verdict.ACCEPTED;
  }

  @Override
  public boolean isReplay() {
    return true;
  }

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}
}
