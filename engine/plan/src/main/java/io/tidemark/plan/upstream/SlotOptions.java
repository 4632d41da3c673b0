package io.tidemark.plan.upstream;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ColumnUses;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The options that tie a PostgreSQL source to its replication slot.
 *
 * @param owner tells the source's connections from all others. A restored copy has none.
 * @param snapshot counts how often its tables were to be copied, from 1
 */
public record SlotOptions(@Nullable String owner, @Nullable String givenSlot, int snapshot) {
  public static final String CONNECTOR = "postgres";
  public static final String SLOT = "slot";

  private static final String OWNER = "slot_owner";
  private static final String SNAPSHOT = "snapshot_number";

  /** The columns that no view read when the snapshot was asked for. */
  private static final String SPARE = "spare_columns";

  /** Those that no user writes. */
  public static final List<String> OWN = List.of(OWNER, SNAPSHOT, SPARE);

  public static boolean areIn(Relation relation) {
    return relation instanceof Relation.Source source
        && CONNECTOR.equals(source.options().get("connector"));
  }

  public static SlotOptions of(Relation.Source source) {
    Map<String, String> options = source.options();
    return new SlotOptions(
        options.get(OWNER),
        options.get(SLOT),
        Integer.parseInt(options.getOrDefault(SNAPSHOT, "1")));
  }

  public static String newOwner() {
    return UUID.randomUUID().toString().replace("-", "");
  }

  /** Returns the name of the slot. A restored copy has none. */
  public String slot() {
    if (owner == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a restored source has no replication slot, since the original may still use that; RESUME it WITH (snapshot = 'again')");
    }
    return givenSlot == null ? "tidemark_" + owner : givenSlot;
  }

  public boolean isNamedLike(SlotOptions other) {
    return givenSlot != null && givenSlot.equals(other.givenSlot);
  }

  public static boolean haveSameAddress(Relation.Source one, Relation.Source other) {
    return Stream.of("host", "port")
        .allMatch(key -> Objects.equals(one.options().get(key), other.options().get(key)));
  }

  public static Relation.Source owned(Relation.Source source, String owner) {
    Map<String, String> options = new LinkedHashMap<>(source.options());
    options.putIfAbsent(OWNER, owner);
    return source.withOptions(options);
  }

  /** Returns a source that is to copy its tables anew. The owner counts only if it has none. */
  public static Relation.Source copiedAgain(Relation.Source source, String owner, Catalog catalog) {
    Map<String, String> options = new LinkedHashMap<>(source.options());
    options.put(SPARE, spareColumnsOf(source, catalog));
    options.put(SNAPSHOT, Integer.toString(of(source).snapshot + 1));
    return owned(source.withOptions(options), owner);
  }

  private static String spareColumnsOf(Relation.Source source, Catalog catalog) {
    List<Relation> fed = catalog.withDependents(source.id());
    Set<ColumnUses.Use> uses = new HashSet<>();
    for (Relation relation : fed) {
      if (relation instanceof Relation.View view && !view.isIndex()) {
        uses.addAll(ColumnUses.of(view.plan(), catalog, /* withNullTests= */ true));
      }
    }
    return fed.stream()
        .filter(Relation.SourceTable.class::isInstance)
        .flatMap(table ->
            IntStream.range(0, table.columns().size())
                .filter(i ->
                    !uses.contains(new ColumnUses.Use(table.id(), table.columns().get(i).name())))
                .mapToObj(i -> wordFor(table.id(), i)))
        .collect(Collectors.joining(" "));
  }

  /**
   * Returns whether the source's snapshot may fill a column with NULL, if PostgreSQL has lost it.
   */
  public static boolean isSpare(Relation.Source source, RelationId table, int column) {
    return List.of(source.options().getOrDefault(SPARE, "").split(" ", -1))
        .contains(wordFor(table, column));
  }

  private static String wordFor(RelationId table, int column) {
    return table.value() + "." + column;
  }

  /** Returns a source that is paused, and has forgotten its slot. */
  public static Relation.Source restored(Relation.Source source) {
    Map<String, String> options = new LinkedHashMap<>(source.options());
    options.remove(OWNER);
    options.remove(SLOT);
    return source.with(options, true);
  }

  /** Returns the options that a user may write. */
  public static Map<String, String> written(Map<String, String> options) {
    Map<String, String> kept = new LinkedHashMap<>(options);
    OWN.forEach(kept::remove);
    return kept;
  }
}
