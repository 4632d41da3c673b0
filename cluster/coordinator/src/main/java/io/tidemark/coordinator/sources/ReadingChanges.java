package io.tidemark.coordinator.sources;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ColumnUses;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.source.DecodingNotes;
import io.tidemark.plan.source.DecodingVersion;
import io.tidemark.plan.source.ReadingOption;
import io.tidemark.protocol.ReadingChange;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.Column;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a backfill from reading events by another {@link ReadingOption} than their source did. See
 * journal/changed-reading-options.md.
 */
public final class ReadingChanges {
  private ReadingChanges() {}

  /** Returns a source's latest change as of an epoch, given its progress in the one before. */
  public static @Nullable ReadingChange latest(
      Relation.Source source, @Nullable SourceProgress before) {
    List<String> values = ReadingOption.valuesIfChanged(source.options());
    if (values.isEmpty()) {
      return null;
    }
    ReadingChange known = before == null ? null : before.readingChange();
    return known != null && known.values().equals(values)
        ? known
        : new ReadingChange(
            values, before != null && mayHaveAccepted(before) ? before.offsets() : new long[0]);
  }

  public static boolean mayHaveAccepted(SourceProgress progress) {
    long rejected = progress.rejected() == null ? 0 : progress.rejected().count();
    return Offsets.total(progress.offsets()) - Offsets.total(progress.origins()) != rejected;
  }

  /** Returns whether a column has only got its first unit, and took no number before. */
  public static boolean isHarmless(
      ReadingOption option, Column column, Relation.Source source, DecodingNotes notes) {
    return option == ReadingOption.TIMESTAMP_UNIT
        && option.wasOnlyUnsetFor(column, source.options())
        && !notes.readNumberAsDate()
        && DecodingVersion.of(source.options()).hasWholeNotes();
  }

  /** Returns why a view must not read a source from some offsets on. */
  public static Optional<String> refusal(
      Catalog catalog,
      Relation.View view,
      Relation.Source source,
      long[] starts,
      ReadingChange change,
      DecodingNotes notes) {
    List<Integer> partitions = Offsets.behind(starts, change.offsets());
    if (partitions.isEmpty()) {
      return Optional.empty();
    }
    Set<ColumnUses.Use> uses = ColumnUses.of(new Rel.Scan(view.id(), view.types()), catalog, true);
    Watermark rule = Watermark.of(source);
    Column judged =
        rule != null && LateEvents.areSkippedBy(view) ? source.columns().get(rule.column()) : null;
    for (Column column : source.columns()) {
      for (ReadingOption option : ReadingOption.values()) {
        if (option.hasChangedFor(column, source.options())
            && !isHarmless(option, column, source, notes)
            && (column.equals(judged)
                || uses.contains(new ColumnUses.Use(view.id(), column.name())))) {
          return Optional.of(
              ("\"%1$s\" would read column \"%2$s\" by another %3$s than source %4$s did, as before offset %5$d of partition %6$d; "
                      + "if the present value is right for those events too, run ALTER SOURCE %8$s SET (%7$s = ''); "
                      + "otherwise read a view that has counted them, or a new source whose start_at is after the change")
                  .formatted(
                      view.name(),
                      column.name(),
                      option.option(),
                      source.name(),
                      change.offsets()[partitions.getFirst()],
                      partitions.getFirst(),
                      option.formerOption(),
                      source.qualifiedName().quoted()));
        }
      }
    }
    return Optional.empty();
  }
}
