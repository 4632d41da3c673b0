package io.tidemark.connectors.records;

import io.tidemark.connectors.decoding.Ambiguities;
import io.tidemark.connectors.decoding.BytePairs;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.json.FlattenedEvents;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.connectors.json.StringSigns;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the strings with two readings before their partition moves past them. A record that may
 * have one is decoded once more, by a decoder that reports to {@link Ambiguities}, so one rule
 * covers all formats, keys and elements of arrays.
 */
public final class ValueProbe {
  private static final int RECORDS_AT_ONCE = 32;

  /**
   * What a source's options leave open.
   *
   * @param isJson whether the records are JSON as they lie in the log
   * @param documents whether a string may be a document
   * @param bytes whether one may be encoded bytes
   * @param decimals whether one may be a decimal in base64
   * @param keys whether one in a record's key may be any of those
   * @param addedInUse the columns in doubt that a counted event may never have been read for
   */
  record Risks(
      boolean isJson,
      boolean hasPrimaryKey,
      boolean documents,
      boolean bytes,
      boolean decimals,
      boolean keys,
      Set<String> addedInUse) {
    static Risks of(
        List<Column> columns,
        ValueParser parser,
        boolean isJson,
        boolean hasPrimaryKey,
        Set<String> used) {
      DecodingRules rules = parser.rules();
      List<Column> open = columns.stream().filter(rules::doubtsStringsFor).toList();
      Predicate<Column> isBinary =
          column -> DecodingRules.kindOf(column.type()) == SqlType.Kind.BYTEA;
      return new Risks(
          isJson,
          hasPrimaryKey,
          open.stream().anyMatch(isBinary.negate()),
          open.stream().anyMatch(isBinary),
          isJson
              && rules.debezium()
              && !parser.decimalsAreText()
              && columns.stream()
                  .anyMatch(column -> DecodingRules.kindOf(column.type()) == SqlType.Kind.NUMERIC),
          open.stream().anyMatch(column -> rules.keyColumns().contains(column.name())),
          open.stream()
              .map(Column::name)
              .filter(parser.added()::contains)
              .filter(used::contains)
              .collect(Collectors.toSet()));
    }

    boolean exist() {
      return documents || bytes || decimals;
    }

    private boolean concern(boolean wasCounted) {
      return !wasCounted || !addedInUse.isEmpty();
    }
  }

  private final Risks risks;
  private final Ambiguities found;
  private final TrialDecoder trial;

  ValueProbe(String source, Risks risks, Function<Ambiguities, RecordDecoder> decoders) {
    this.risks = risks;
    Ambiguities listener = new Ambiguities(source);
    found = listener;
    trial = new TrialDecoder(() -> decoders.apply(listener));
  }

  /** Returns whether a run of plain records surely has no such string. Its bytes begin at from. */
  public boolean clears(int partition, byte[] bytes, int from, ValueRun run, boolean wasCounted) {
    if (!risks.isJson || run.size == 0 || !risks.concern(wasCounted)) {
      return true;
    }
    if (!risks.bytes && !mayHoldJson(bytes, from, run)) {
      return true;
    }
    begin(wasCounted, true);
    var _ = trial.countReadable(partition, bytes, run);
    return found.reasonToStop() == null;
  }

  /** The quickest test takes many records at once, and their frames can pass it by chance. */
  private static boolean mayHoldJson(byte[] bytes, int from, ValueRun run) {
    for (int first = 0; first < run.size; first += RECORDS_AT_ONCE) {
      int end = Math.min(run.size, first + RECORDS_AT_ONCE);
      int start = first == 0 ? from : run.endOfHeaders(first - 1);
      if (StringSigns.needCloserLook(bytes, start, run.endOfHeaders(end - 1))) {
        for (int i = first; i < end; i++) {
          if (mayHoldJson(bytes, run.valueStarts[i], run.valueEnds[i], run.endOfHeaders(i))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Takes the value of a record that is no upsert. Its headers follow up to the record's end. */
  private static boolean mayHoldJson(byte[] bytes, int from, int end, int recordEnd) {
    return StringSigns.needCloserLook(bytes, from, recordEnd)
        && StringSigns.mayHoldJson(
            bytes, from, end, BytePairs.occurs(bytes, from, recordEnd, '_', '_'));
  }

  /** Returns whether a record, for which its own decoder is ready, has to be probed. */
  public boolean suspects(RawRecord record, RecordDecoder own, boolean wasCounted) {
    if (!risks.concern(wasCounted) || (record.valueLength < 0 && !risks.keys && !risks.decimals)) {
      return false;
    } else if (risks.keys || !risks.isJson) {
      return risks.keys || own.hasDoubtedStrings(record);
    }
    int end = record.valueStart + Math.max(0, record.valueLength);
    if (risks.bytes) {
      return true;
    } else if (risks.decimals) {
      int from = record.keyLength < 0 ? record.valueStart : record.keyStart;
      return !isWrapped(record) && StringSigns.mayHoldJson(record.bytes, from, end, true);
    }
    return risks.hasPrimaryKey
        ? StringSigns.mayHoldJson(record.bytes, record.valueStart, end, true)
        : mayHoldJson(record.bytes, record.valueStart, end, record.endOfHeaders());
  }

  public boolean isReadyFor(RawRecord record) {
    return trial.isReadyFor(record);
  }

  /** Returns why the source must stop before a record that it suspects, or else null. */
  public @Nullable String reasonToStop(int partition, RawRecord record, boolean wasCounted) {
    begin(wasCounted, mayBeCaptured(record));
    var _ = trial.rejectionOf(partition, record);
    return found.reasonToStop();
  }

  private void begin(boolean wasCounted, boolean withScalars) {
    found.begin(wasCounted ? risks.addedInUse::contains : _ -> true, withScalars);
  }

  /**
   * Returns whether a record may be a table's row without a schema. Only there can "12" be a
   * document. Among other events it is an ordinary string.
   */
  private boolean mayBeCaptured(RawRecord record) {
    return risks.isJson
        && !isWrapped(record)
        && (risks.hasPrimaryKey
            || FlattenedEvents.isDebeziums(
                record.bytes,
                record.valueStart,
                record.valueStart + Math.max(0, record.valueLength),
                UpsertDecoder.headersOf(record)));
  }

  private static boolean isWrapped(RawRecord record) {
    return record.valueLength >= 0
        && JsonDecoder.mayBeWrapped(
            record.bytes, record.valueStart, record.valueStart + record.valueLength);
  }
}
