package io.tidemark.connectors.records;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.json.BareRows;
import io.tidemark.connectors.json.Events;
import io.tidemark.connectors.json.HiddenDefaults;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.connectors.json.RegistryHeader;
import io.tidemark.connectors.json.UnreadableEvent;
import io.tidemark.types.Batch;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects records as rows. A record is added whole or not at all. */
public interface RecordDecoder {
  /** Returns whether the record can be added now. If not, its partition waits, and asks again. */
  default boolean isReadyFor(RawRecord record) {
    return true;
  }

  /** Returns why a record is not ready, if that is more than a moment's wait. */
  default Optional<String> obstacle() {
    return Optional.empty();
  }

  /**
   * Returns why the source must stop before a record that is ready, or else null. The reason
   * completes "the event at offset 7 …".
   */
  default @Nullable String reasonToStop(RawRecord record) {
    return null;
  }

  /**
   * Returns why a replay must stop before a record that its source has accepted, or else null. A
   * later schema can put a field in doubt, and a new view can read one that has gone.
   */
  default @Nullable String reasonToStopReplay(RawRecord record) {
    return null;
  }

  /**
   * Returns whether a record of a binary format may have a {@link #reasonToStop} once it is JSON.
   *
   * @param arrays those of its schema
   * @param hasAddedFields whether that has fields named as those are that Debezium adds to a row
   */
  default boolean mayStopAtChange(RawRecord record, ArrayFields arrays, boolean hasAddedFields) {
    return false;
  }

  /** Returns whether a record's schema has strings that a {@link ValueProbe} must look at. */
  default boolean hasDoubtedStrings(RawRecord record) {
    return false;
  }

  /**
   * Returns how many bytes a record that is ready takes once it is spelled out, if that is more.
   */
  default int spelledBytes(RawRecord record) {
    return 0;
  }

  /** Takes note of the key of a record that the caller has rejected. */
  default void addUnread(int partition, RawRecord record) {}

  /** Adds or rejects the record, at the latest in the next {@link #settle}. */
  void add(int partition, RawRecord record, SourceReader.Sink sink);

  /** Finishes with the records that were added, before their batch is given up. */
  default void settle(int partition, RawRecord record, SourceReader.Sink sink) {}

  /** Returns how many rows it has, once all records are settled. */
  int size();

  /** Lends out the rows, if there are any, and then forgets them. */
  void flush(Consumer<Batch> receiver);

  /** A decoder that can take many records at once. */
  interface OfRuns extends RecordDecoder {
    /**
     * Returns how many of a run's records, from the first, it can take so. None of them waits or
     * stops the source.
     */
    int countPlain(byte[] bytes, ValueRun run);

    /** Adds or rejects the records of the run that was counted last, which has only plain ones. */
    void addAll(
        int partition, byte[] bytes, ValueRun run, boolean wereCounted, SourceReader.Sink sink);
  }

  /** Makes a row of each record's value. */
  final class Appending implements OfRuns {
    private final JsonDecoder values;
    private final Events waiting = new Events();
    private final long[] offsets = new long[Events.CAPACITY];

    /** Null if the records have schemas, or the source accepts defaults. */
    private final @Nullable HiddenDefaults defaults;

    private final BareRecords bare;

    Appending(JsonDecoder values, @Nullable HiddenDefaults defaults, BareRecords bare) {
      this.bare = bare;
      this.values = values;
      this.defaults = defaults;
    }

    @Override
    public @Nullable String reasonToStop(RawRecord record) {
      int end = record.valueStart + record.valueLength;
      String reason =
          defaults != null
                  && record.valueLength >= 0
                  && defaults.mayLieIn(record.bytes, record.valueStart, record.endOfHeaders())
                  && !VerbatimHeader.isOn(record)
              ? defaults.reasonToStop(
                  record.bytes, record.valueStart, end, UpsertDecoder.headersOf(record))
              : bare.reasonToStop(record);
      return reason != null ? reason : values.reasonToStop(record.bytes, record.valueStart, end);
    }

    @Override
    public @Nullable String reasonToStopReplay(RawRecord record) {
      return values.reasonToStopReplay(
          record.bytes, record.valueStart, record.valueStart + record.valueLength);
    }

    @Override
    public void add(int partition, RawRecord record, SourceReader.Sink sink) {
      if (record.valueLength < 0) {
        settle(partition, record, sink);
        sink.rejected(partition, record.offset, "the record has no value", new byte[0]);
        return;
      }
      if (tookBare(partition, record, sink)) {
        return;
      }
      int end = record.valueStart + record.valueLength;
      int start = RegistryHeader.skipBeforeObject(record.bytes, record.valueStart, end);
      offsets[waiting.add(start, end, record.wasCounted)] = record.offset;
      if (waiting.isFull()) {
        settle(partition, record, sink);
      }
    }

    private boolean tookBare(int partition, RawRecord record, SourceReader.Sink sink) {
      try {
        BareRows.Spelled row = bare.spelled(record);
        if (row == null) {
          return false;
        }
        settle(partition, record, sink);
        var _ = waiting.add(row.from(), row.end(), record.wasCounted);
        values.addAll(
            waiting.in(row.bytes()),
            (_, reason) -> sink.rejected(partition, record.offset, reason, record.copyOfValue()));
      } catch (UnreadableEvent e) {
        settle(partition, record, sink);
        sink.rejected(partition, record.offset, e.reason(), record.copyOfValue());
      }
      return true;
    }

    @Override
    public int countPlain(byte[] bytes, ValueRun run) {
      int count =
          bare.countOthers(
              bytes, run, JsonDecoder.countPlain(bytes, run.valueStarts, run.valueEnds, run.size));
      if (defaults == null
          || count == 0
          || !defaults.mayLieIn(bytes, run.valueStarts[0], run.endOfHeaders(count - 1))) {
        return count;
      }
      int plain = 0;
      while (plain < count
          && !defaults.mayLieIn(bytes, run.valueStarts[plain], run.endOfHeaders(plain))) {
        plain++;
      }
      return plain;
    }

    @Override
    public void addAll(
        int partition, byte[] bytes, ValueRun run, boolean wereCounted, SourceReader.Sink sink) {
      for (int from = 0; from < run.size; from += Events.CAPACITY) {
        long firstOffset = run.firstOffset + from;
        waiting.set(
            run.valueStarts,
            run.valueEnds,
            from,
            Math.min(Events.CAPACITY, run.size - from),
            wereCounted);
        values.addAll(
            waiting.in(bytes),
            (event, reason) ->
                sink.rejected(partition, firstOffset + event, reason, waiting.copyOf(event)));
      }
    }

    @Override
    public void settle(int partition, RawRecord record, SourceReader.Sink sink) {
      values.addAll(
          waiting.in(record.bytes),
          (event, reason) ->
              sink.rejected(partition, offsets[event], reason, waiting.copyOf(event)));
    }

    @Override
    public int size() {
      return values.size();
    }

    @Override
    public void flush(Consumer<Batch> receiver) {
      values.flush(receiver);
    }
  }
}
