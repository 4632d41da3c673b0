package io.tidemark.upgrade;

import static io.tidemark.upgrade.Release.V0_3;
import static io.tidemark.upgrade.Release.V0_4;
import static io.tidemark.upgrade.Release.V0_5;

import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.Widenings;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which earlier releases could read a topic wrongly, and the definitions that allow
 * each. Every cause ends with the fact that the user has to rule out before accepting the state.
 * See journal/marking-by-definition.md.
 */
record SourceBugs(Relation.Source source, SourceProgress read, Provenance provenance, Past past) {
  private static final List<String> RECORD_PARTS =
      List.of("partition_column", "offset_column", "timestamp_column", "headers_column");

  static boolean readsKafka(Relation.Source source) {
    return "kafka".equalsIgnoreCase(source.options().get("connector"));
  }

  /** Returns what may be wrong in an upsert source's own rows. */
  List<Defect> inRows() {
    return Stream.of(inEventsOf(source.id()), ofUpserts(), ofDebezium())
        .flatMap(some -> some)
        .map(each -> isKey(each.column()) ? whole(each.cause()) : each)
        .distinct()
        .toList();
  }

  /** Returns what may be wrong in the events that a relation has taken since it was made. */
  Stream<Defect> inEventsOf(RelationId taker) {
    return Stream.of(
            when(
                predates(V0_3, taker) && past.mayBeRestored(),
                whole(
                    "a backup of 0.1.0 or 0.2.0 forgot that a source had stopped, and so skipped events if its topic had been truncated")),
            inFields(
                column -> predates(V0_4, taker) && kindOf(column) == Kind.TIMESTAMPTZ,
                "releases before 0.4.0 read a time by older rules if its text named a zone such as America/Vancouver"),
            inFields(
                _ -> predates(V0_5, taker) && !hasFormat("json"),
                "releases before 0.5.0 misread a field if it was ever renamed or renumbered, or had a float above 16,777,216"),
            when(
                predates(V0_5, taker) && hasFormat("protobuf"),
                whole(
                    "release 0.4.0 read rows of NULLs if a Protobuf message was an envelope around the row, and misread escaped defaults")),
            when(
                predates(V0_5, taker) && isPlainJson() && hasColumnOfWrapper(),
                whole(
                    "releases before 0.5.0 gave a column named payload or schema the whole row if Kafka Connect had wrapped it")),
            inFields(
                _ -> hasFormat("protobuf"),
                "releases before 0.6.0 read NULL for a field if both it and its Protobuf message were ever renamed"))
        .flatMap(some -> some);
  }

  /** Returns what 0.6.0 may have misread. Without the option it stopped at such events. */
  List<Defect> inBareRows() {
    return inFields(
            column ->
                isPlainJson() && accepts("on_default_value") && kindOf(column) == Kind.INTERVAL,
            "releases up to 0.6.0 read an interval's microseconds as seconds if Debezium had sent bare rows without a schema")
        .map(each -> isKey(each.column()) ? whole(each.cause()) : each)
        .toList();
  }

  private Stream<Defect> ofUpserts() {
    List<Column> added =
        source
            .columns()
            .subList(
                source.columns().size() - source.addedValues().size(), source.columns().size());
    return Stream.of(
            when(
                provenance.mayHaveBeenReadByFirstRelease(source),
                whole(
                    "release 0.1.0 kept a key's old row if compaction had removed its delete unread, or if it rejected its update")),
            when(
                predates(V0_4, source.id()),
                whole(
                    "releases before 0.4.0 stored no positions, so a row goes back for a while if Debezium sends changes again that they have read")),
            inFields(
                column ->
                    past.mayInclude(V0_4)
                        && predates(V0_5, source.id())
                        && isKey(column.name())
                        && Widenings.holds(SqlType.TEXT, column.type()),
                "release 0.4.0 missed a key's row if the key ended in spaces and its varchar had been widened"),
            inFields(
                column -> past.mayInclude(V0_5) && hasFormat("avro") && added.contains(column),
                "release 0.5.0 left an added column's default in older rows if their records had its field by a former name"),
            when(
                !TopicState.of(read.connector()).keysChecked()
                    && read.connector().mayBeCompacted()
                    && (read.connector().hasMetCompaction() || predates(V0_3, source.id())),
                whole(
                    "releases before 0.5.0 kept a deleted key if delete.retention.ms was lowered for a moment while they trailed")),
            when(
                partitionsRead() > 1,
                whole(
                    "releases before 0.6.0 could keep a key's older row if the key ever changed its partition, as when partitions are added")))
        .flatMap(some -> some);
  }

  private Stream<Defect> ofDebezium() {
    if (!isDebezium()) {
      return Stream.of(
          whole(
              "releases before 0.6.0 could lose values or set a row back if Debezium had flattened its events"));
    }
    boolean isJson = hasFormat("json");
    return Stream.of(
            inFields(
                column -> isJson && !isKey(column.name()) && !accepts("on_default_value"),
                "releases before 0.6.0 stored a default for a NULL if Kafka Connect had replaced it in events without a schema"),
            inFields(
                column ->
                    !isKey(column.name())
                        && !accepts("on_null_array")
                        && (column.type().kind() == Kind.ARRAY
                            || (isJson && isDocument(column))
                            || (isJson && Widenings.holds(SqlType.TEXT, column.type()))),
                "releases before 0.6.0 stored NULL for an unchanged large array if Debezium read PostgreSQL without REPLICA IDENTITY FULL"))
        .flatMap(some -> some);
  }

  private boolean predates(Release release, RelationId id) {
    return provenance.mayPredate(release, id);
  }

  private long partitionsRead() {
    return IntStream.range(0, read.offsets().length)
        .filter(
            each -> each >= read.origins().length || read.offsets()[each] > read.origins()[each])
        .count();
  }

  private boolean hasFormat(String format) {
    return format.equalsIgnoreCase(source.options().get("format"));
  }

  private boolean isDebezium() {
    return "debezium".equalsIgnoreCase(source.options().get("envelope"));
  }

  private boolean isPlainJson() {
    return hasFormat("json") && !isDebezium();
  }

  private boolean accepts(String option) {
    return "accept".equalsIgnoreCase(source.options().get(option));
  }

  /** An only column may be meant to take the whole row. */
  private boolean hasColumnOfWrapper() {
    return (Upserts.feed(source) || fields().count() > 1)
        && fields().anyMatch(column -> Set.of("payload", "schema").contains(column.name()));
  }

  private static boolean isDocument(Column column) {
    return kindOf(column) == Kind.JSON || kindOf(column) == Kind.JSONB;
  }

  private static Kind kindOf(Column column) {
    return Objects.requireNonNullElse(column.type().element(), column.type()).kind();
  }

  private boolean isKey(@Nullable String column) {
    return source.primaryKey().stream()
        .anyMatch(key -> source.columns().get(key).name().equals(column));
  }

  /** Returns the columns that a record's key or value fills. */
  private Stream<Column> fields() {
    return source.columns().stream()
        .filter(column ->
            RECORD_PARTS.stream().map(source.options()::get).noneMatch(column.name()::equals));
  }

  private Stream<Defect> inFields(Predicate<Column> isAtRisk, String cause) {
    return fields().filter(isAtRisk).map(column -> new Defect(cause, 0, column.name(), true));
  }

  private static Stream<Defect> when(boolean isAtRisk, Defect defect) {
    return isAtRisk ? Stream.of(defect) : Stream.empty();
  }

  private static Defect whole(String cause) {
    return new Defect(cause, 0, null, true);
  }
}
