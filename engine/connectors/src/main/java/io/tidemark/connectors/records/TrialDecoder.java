package io.tidemark.connectors.records;

import io.tidemark.connectors.SourceReader;
import io.tidemark.types.Batch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether records would be rejected, before their partition moves past them. It decodes them
 * with a decoder of its own, and throws the rows away.
 */
public final class TrialDecoder implements SourceReader.Sink {
  public record Rejection(long offset, String reason, byte[] payload) {}

  private final Supplier<RecordDecoder> decoders;
  private @Nullable RecordDecoder decoder;
  private @Nullable Rejection first;

  public TrialDecoder(Supplier<RecordDecoder> decoders) {
    this.decoders = decoders;
  }

  public boolean isReadyFor(RawRecord record) {
    return decoder().isReadyFor(record);
  }

  /** Returns what becomes of a record that is ready, or null if it can be read. */
  public @Nullable Rejection rejectionOf(int partition, RawRecord record) {
    decoder().add(partition, record, this);
    decoder().settle(partition, record, this);
    return finish();
  }

  /** Returns how many of a run's records, from the first, are plain and can be read. */
  public int countReadable(int partition, byte[] bytes, ValueRun run) {
    RecordDecoder.OfRuns ofRuns = (RecordDecoder.OfRuns) decoder();
    run.size = ofRuns.countPlain(bytes, run);
    ofRuns.addAll(partition, bytes, run, false, this);
    Rejection rejection = finish();
    return rejection == null ? run.size : (int) (rejection.offset - run.firstOffset);
  }

  private @Nullable Rejection finish() {
    decoder().flush(this::events);
    Rejection found = first;
    first = null;
    return found;
  }

  private RecordDecoder decoder() {
    if (decoder == null) {
      decoder = decoders.get();
    }
    return decoder;
  }

  @Override
  public void events(Batch events) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {
    if (first == null) {
      first = new Rejection(offset, reason, payload);
    }
  }
}
