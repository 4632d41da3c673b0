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
import java.util.function.Predicate;
import java.util.function.Supplier;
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
   * @param documents the columns for which a string may be a document
   * @param bytes whether one may be encoded bytes
   * @param decimals the columns for which one may be a decimal in base64
   * @param keys whether one in a record's key may be any of those
   * @param addedInUse the columns in doubt that a counted event may never have been read for
   */
  record Risks(
      boolean isJson,
      boolean hasPrimaryKey,
      List<Column> documents,
      boolean bytes,
      List<Column> decimals,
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
          open.stream().filter(isBinary.negate()).toList(),
          open.stream().anyMatch(isBinary),
          isJson && rules.debezium() && !parser.decimalsAreText()
              ? columns.stream().filter(DecodingRules::takesNumbers).toList()
              : List.of(),
          open.stream().anyMatch(column -> rules.keyColumns().contains(column.name())),
          open.stream()
              .map(Column::name)
              .filter(parser.added()::contains)
              .filter(used::contains)
              .collect(Collectors.toSet()));
    }

    boolean exist() {
      return !documents.isEmpty() || bytes || !decimals.isEmpty();
    }

    private boolean isDocument(String name) {
      return documents.stream().anyMatch(column -> column.name().equals(name));
    }

    private boolean concern(boolean wasCounted) {
      return !wasCounted || !addedInUse.isEmpty();
    }
  }

  private final Risks risks;
  private final Ambiguities found;
  private final TrialDecoder trial;
  private final StringSigns signs;

  ValueProbe(Risks risks, Ambiguities found, Supplier<RecordDecoder> reportingDecoders) {
    this.risks = risks;
    this.found = found;
    trial = new TrialDecoder(reportingDecoders);
    // Debezium's documents are never in doubt, and only its decimals are.
    signs = new StringSigns(risks.decimals.isEmpty() ? risks.documents : risks.decimals);
  }

  /** Returns whether a run of plain records surely has no such string. Its bytes begin at from. */
  public boolean clears(int partition, byte[] bytes, int from, ValueRun run, boolean wasCounted) {
    if (!risks.isJson || run.size == 0 || !risks.concern(wasCounted)) {
      return true;
    } else if (!risks.bytes) {
      return !mayHoldJson(bytes, from, run);
    }
    found.begin(heard(wasCounted), true);
    var _ = trial.countReadable(partition, bytes, run);
    return found.reasonToStop() == null;
  }

  /** The quickest test takes many records at once, and their frames can pass it by chance. */
  private boolean mayHoldJson(byte[] bytes, int from, ValueRun run) {
    for (int first = 0; first < run.size; first += RECORDS_AT_ONCE) {
      int end = Math.min(run.size, first + RECORDS_AT_ONCE);
      int start = first == 0 ? from : run.endOfHeaders(first - 1);
      int last = run.endOfHeaders(end - 1);
      boolean mayHaveSigns =
          hasHeaders(run, first, end) && StringSigns.mayHaveUnderscores(bytes, start, last);
      if (mayHaveSigns || StringSigns.needCloserLook(bytes, start, last)) {
        for (int i = first; i < end; i++) {
          int valueStart = run.valueStarts[i];
          if ((mayHaveSigns || StringSigns.needCloserLook(bytes, valueStart, run.valueEnds[i]))
              && mayHoldJson(bytes, valueStart, run.valueEnds[i], run.endOfHeaders(i))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Their count alone takes one byte. */
  private static boolean hasHeaders(ValueRun run, int first, int end) {
    int bytes = 0;
    for (int i = first; i < end; i++) {
      bytes += run.endOfHeaders(i) - run.valueEnds[i];
    }
    return bytes > end - first;
  }

  /** Takes the value of a record that is no upsert. Its headers follow up to the record's end. */
  private boolean mayHoldJson(byte[] bytes, int from, int end, int recordEnd) {
    return BytePairs.occurs(bytes, end, recordEnd, '_', '_')
        ? signs.mayHoldJson(bytes, from, end)
        : signs.mayHoldDocument(bytes, from, end);
  }

  /** Returns whether a record, for which its own decoder is ready, has to be probed. */
  public boolean suspects(RawRecord record, RecordDecoder own, boolean wasCounted) {
    if (!risks.concern(wasCounted)) {
      return false;
    } else if (risks.keys || keyMayHoldDecimal(record)) {
      return true;
    } else if (record.valueLength < 0) {
      return false;
    } else if (!risks.isJson) {
      return own.hasDoubtedStrings(record);
    } else if (risks.bytes) {
      return true;
    }
    int end = record.valueStart + record.valueLength;
    if (!risks.decimals.isEmpty()
        && JsonDecoder.startsWithSchema(record.bytes, record.valueStart, end)) {
      return false;
    }
    return risks.hasPrimaryKey
        ? signs.mayHoldJson(record.bytes, record.valueStart, end)
        : mayHoldJson(record.bytes, record.valueStart, end, record.endOfHeaders());
  }

  /** A key has a converter of its own, so it may lack a schema although the value has one. */
  private boolean keyMayHoldDecimal(RawRecord record) {
    int end = record.keyStart + record.keyLength;
    return !risks.decimals.isEmpty()
        && record.keyLength > 0
        && !JsonDecoder.startsWithSchema(record.bytes, record.keyStart, end)
        && signs.mayHoldJson(record.bytes, record.keyStart, end);
  }

  public boolean isReadyFor(RawRecord record) {
    return trial.isReadyFor(record);
  }

  /** Returns why the source must stop before a record that it suspects, or else null. */
  public @Nullable String reasonToStop(int partition, RawRecord record, boolean wasCounted) {
    Predicate<String> heard = heard(wasCounted);
    found.begin(
        VerbatimHeader.isOn(record) ? heard.and(column -> !risks.isDocument(column)) : heard,
        mayBeCaptured(record));
    var _ = trial.rejectionOf(partition, record);
    return found.reasonToStop();
  }

  private Predicate<String> heard(boolean wasCounted) {
    return wasCounted ? risks.addedInUse::contains : _ -> true;
  }

  /**
   * Returns whether a record may be a table's row without a schema. Only there can "12" be a
   * document. Among other events it is an ordinary string.
   */
  private boolean mayBeCaptured(RawRecord record) {
    int end = record.valueStart + Math.max(0, record.valueLength);
    return risks.isJson
        && !FlattenedEvents.hasSchema(record.bytes, record.valueStart, end)
        && (risks.hasPrimaryKey
            || FlattenedEvents.isDebeziums(
                record.bytes, record.valueStart, end, UpsertDecoder.headersOf(record)));
  }
}
