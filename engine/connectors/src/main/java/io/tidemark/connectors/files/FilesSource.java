package io.tidemark.connectors.files;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.TimestampUnits;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.connectors.parquet.DecodedRows;
import io.tidemark.connectors.parquet.RowShape;
import io.tidemark.connectors.records.ErrorPolicy;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.FormerLengths;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.source.ReadingOption;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A source that reads each Parquet file under a URL once.
 *
 * @param skipped the files that a user has told it to pass over
 * @param expired those whose rows, as a user has said, go into no other file when they leave
 * @param distinct those that, as a user has said, repeat no other file
 * @param isFinished whether a user has said that no more files will come
 * @param refusesMisfits whether a row that does not fit bars its file, and is not rejected
 */
public record FilesSource(
    Relation.Source source,
    FilePlace place,
    int partitions,
    FileNames skipped,
    FileNames expired,
    FileNames distinct,
    boolean isFinished,
    boolean refusesMisfits,
    RowShape shape,
    FormerLengths lengths) {
  private static final int USUAL_PARTITIONS = 64;
  private static final int MOST_PARTITIONS = 4096;

  public static FilesSource of(Relation.Source source, SourceOptions options) {
    if (Upserts.feed(source)) {
      throw SqlException.unsupported("an upsert source with connector = 'files'");
    }
    var _ = options.text(BackupDefinition.URL);
    FilePlace.OPTIONS.forEach(options::optionalText);
    var _ = options.choice("format", "parquet");
    TimestampUnits units = TimestampUnits.of(options, source.columns());
    if (!units.former().isEmpty()
        || source.options().containsKey(ReadingOption.TIMESTAMP_UNIT.formerOption())) {
      throw SqlException.unsupported("changing the timestamp_unit of a source of files");
    }
    List<Vector> defaults =
        IntStream.range(0, source.columns().size())
            .mapToObj(column ->
                TextFormat.parse(
                    source.types().get(column),
                    ColumnDefault.of(source, column, Zone.UTC) instanceof Expr.Literal given
                        ? given.text()
                        : null))
            .toList();
    FilePlace place = FilePlace.of("source", source.options());
    return new FilesSource(
        source,
        place,
        (int) options.number("partitions", USUAL_PARTITIONS, 1, MOST_PARTITIONS),
        FileNames.of(options, "skip_files", place),
        FileNames.of(options, "expired_files", place),
        FileNames.of(options, "distinct_files", place),
        options.choice("finished", "false", "true").equals("true"),
        ErrorPolicy.stopsBy(options),
        new RowShape(
            source.columns(),
            defaults,
            new ValueParser(new DecodingRules(units), Map.of(), Set.of(), false, true)),
        FormerLengths.of(options.optionalText(FormerLengths.OPTION).orElse(""), source.columns()));
  }

  /** Strikes the files that a source skips from its list, and returns null if that has none. */
  public static SourceMonitor.@Nullable Amendment withoutSkipped(
      Relation.Source source, int countersBefore) {
    FilesSource files = of(source, new SourceOptions(source.options()));
    FileLog log = FileLog.of(source.files(), files.partitions);
    ListRevision next = files.revisionOf(log, countersBefore);
    IntStream.range(0, log.files.size())
        .filter(i -> !log.files.get(i).isVoid() && files.skipped.has(log.files.get(i).name()))
        .forEach(next::strike);
    return next.files.equals(log.files)
        ? null
        : new SourceMonitor.Amendment(source.withFiles(FileLog.pack(next.files)), next.doubts());
  }

  /** Returns the monitor of a source that cannot look at its files. */
  public static SourceMonitor blind(String reason) {
    return new SourceMonitor() {
      @Override
      public Finding latest() {
        return new Unreachable(reason);
      }

      @Override
      public void close() {}
    };
  }

  /** Two sources of one URL may have found its files in another order. */
  String identity() {
    return "files/" + source.id().value();
  }

  ListRevision revisionOf(FileLog log, int countersBefore) {
    return new ListRevision(
        place, expired, distinct, Watermark.of(source), log.files, countersBefore);
  }

  FileFolder folderIn(SourceType.Surroundings surroundings) {
    return new FileFolder(place, surroundings.objectStore(place.store()));
  }

  /** Returns why a file is barred for some of its rows, which begin at a number, or else null. */
  @Nullable String whyRefused(String file, long firstRow, DecodedRows rows) {
    var first = refusesMisfits ? rows.misfits().firstEntry() : null;
    return first == null
        ? null
        : ("%s has a value that does not fit, in row %d: %s; correct the file, widen the column, name the file in"
                + " the option skip_files, or set on_error = 'reject' to go on without such rows")
            .formatted(
                place.urlOf(file),
                firstRow + first.getKey() + 1,
                first.getValue().getFirst().reason());
  }

  /** Returns whether a column came by ADD COLUMN. */
  boolean isAdded(int column) {
    return source.defaults().stream()
        .anyMatch(each -> each.column() == column && each.earlier() != null);
  }
}
