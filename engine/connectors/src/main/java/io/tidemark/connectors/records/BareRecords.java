package io.tidemark.connectors.records;

import io.tidemark.connectors.json.BareRows;
import io.tidemark.connectors.json.UnreadableEvent;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link BareRows} among a source's records.
 *
 * @param rows null if the source stops at all of them, or its format has none
 */
record BareRecords(@Nullable BareRows rows) {
  static final BareRecords NONE = new BareRecords(null);

  /** Returns how many of a run's records, from the first and up to a limit, are surely none. */
  int countOthers(byte[] bytes, ValueRun run, int most) {
    if (rows == null
        || most == 0
        || !rows.mayHaveSigns(bytes, run.valueStarts[0], run.endOfHeaders(most - 1))) {
      return most;
    }
    int count = 0;
    while (count < most
        && !rows.mayLieIn(
            bytes, run.valueStarts[count], run.valueEnds[count], run.endOfHeaders(count))) {
      count++;
    }
    return count;
  }

  @Nullable String reasonToStop(RawRecord record) {
    return rows != null && mayBeOne(rows, record)
        ? rows.reasonToStop(
            record.bytes, record.valueStart, endOf(record), UpsertDecoder.headersOf(record))
        : null;
  }

  /** Returns null if the record's value is to be read as it is. */
  BareRows.@Nullable Spelled spelled(RawRecord record) throws UnreadableEvent {
    return rows != null && mayBeOne(rows, record)
        ? rows.spelled(
            record.bytes,
            record.valueStart,
            endOf(record),
            UpsertDecoder.headersOf(record),
            record.wasCounted)
        : null;
  }

  private static boolean mayBeOne(BareRows rows, RawRecord record) {
    return record.valueLength >= 0
        && rows.mayLieIn(record.bytes, record.valueStart, endOf(record), record.endOfHeaders())
        && !VerbatimHeader.isOn(record);
  }

  private static int endOf(RawRecord record) {
    return record.valueStart + record.valueLength;
  }
}
