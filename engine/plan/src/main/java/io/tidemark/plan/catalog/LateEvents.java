package io.tidemark.plan.catalog;

import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * The events that come after their {@link Watermark}. A source stores its last ones in a table
 * whose id is the negative of its own, as a view does its {@link SkippedRows}.
 */
public final class LateEvents {
  /** How many a source lists. Each new one takes the slot of the oldest. */
  public static final int SLOTS = 10_000;

  private static final List<Column> COLUMNS =
      List.of(
          new Column("partition_id", SqlType.INTEGER),
          new Column("event_offset", SqlType.BIGINT),
          new Column("event_time", SqlType.TIMESTAMPTZ));

  /** The types of an event on its way to its slot. */
  public static final List<SqlType> TYPES = COLUMNS.stream().map(Column::type).toList();

  /** Stands for the union of all sources' tables. */
  public static final Relation.Virtual OF_ALL_SOURCES =
      new Relation.Virtual(
          new RelationId(44),
          RelationHeader.inTidemark("late_events"),
          after(new Column("source", SqlType.TEXT)));

  private LateEvents() {}

  private static List<Column> after(Column first) {
    return Stream.concat(Stream.of(first), COLUMNS.stream()).toList();
  }

  public static Relation.Table of(RelationId source) {
    return new Relation.Table(
        new RelationId(-source.value()),
        OF_ALL_SOURCES.header(),
        after(new Column("slot", SqlType.INTEGER)),
        List.of(),
        List.of());
  }

  /** Returns whether a view goes without the late events of the sources that it reads. */
  public static boolean areSkippedBy(Relation relation) {
    return relation instanceof Relation.View view
        && ViewOptions.SKIP.equals(view.options().get(ViewOptions.LATE_EVENTS));
  }

  /** Returns the views that go without a source's late events. */
  public static List<Relation.View> skippersOf(RelationId source, Catalog catalog) {
    return catalog
        .views()
        .filter(view -> areSkippedBy(view) && view.reads().contains(source))
        .toList();
  }
}
