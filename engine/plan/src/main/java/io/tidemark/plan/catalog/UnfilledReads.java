package io.tidemark.plan.catalog;

import io.tidemark.plan.source.UnfilledColumn;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says whose state has counted a source's events without a field for a column. A rename that shows
 * later makes just that state wrong. State goes by its {@linkplain KeptState.Tables#owner owner},
 * so a note follows it into the later versions of a view that keep it. An upsert source is the only
 * owner for its events, since its views read its stored rows.
 */
public record UnfilledReads(List<Note> notes) {
  public static final UnfilledReads NONE = new UnfilledReads(List.of());

  /**
   * What all owners up to one have counted, except some. Ids only rise, so this stays short however
   * many views there are.
   */
  public record Note(
      RelationId newest,
      SortedSet<RelationId> spared,
      SortedMap<String, SortedSet<String>> columnsByType) {
    private boolean covers(RelationId owner) {
      return owner.compareTo(newest) <= 0 && !spared.contains(owner);
    }

    private Stream<UnfilledColumn> columns() {
      return columnsByType.entrySet().stream()
          .flatMap(each ->
              each.getValue().stream().map(column -> new UnfilledColumn(each.getKey(), column)));
    }
  }

  public boolean isEmpty() {
    return notes.isEmpty();
  }

  public Stream<UnfilledColumn> columns() {
    return notes.stream().flatMap(Note::columns);
  }

  /** Returns whether an owner has counted events of any type without a column. */
  public boolean include(RelationId owner, String column) {
    return notes.stream()
        .anyMatch(note ->
            note.covers(owner) && note.columns().anyMatch(each -> each.column().equals(column)));
  }

  /** Adds and subtracts such reads. It forgets the owners whose state a catalog no longer has. */
  public static final class Ledger {
    private final Catalog catalog;
    private final RelationId source;
    private final List<RelationId> owners;

    /** The bits are positions among the owners. */
    private final Map<UnfilledColumn, BitSet> counted = new HashMap<>();

    public Ledger(Catalog catalog, RelationId source) {
      this.catalog = catalog;
      this.source = source;
      owners =
          ownersFedThrough(
                  catalog
                      .views()
                      .filter(view -> catalog.inputs().rootsOf(view.id()).contains(source)))
              .distinct()
              .sorted()
              .toList();
    }

    private Stream<RelationId> ownersFedThrough(Stream<Relation.View> views) {
      return Upserts.feed(catalog.get(source))
          ? Stream.of(source)
          : views.flatMap(Ledger::ownersFedThrough);
    }

    /** Until a view is published, its predecessor feeds the state that it keeps. */
    private static Stream<RelationId> ownersFedThrough(Relation.View view) {
      KeptState state = view.building() ? null : view.inheritance();
      return Stream.concat(
          Stream.of(view.id()),
          state == null
              ? Stream.empty()
              : state.kept().stream().map(kept -> kept.tables().owner()));
    }

    /** Notes that some views have just been given such events. */
    public Ledger add(Collection<UnfilledColumn> columns, Collection<RelationId> views) {
      Set<RelationId> fed =
          ownersFedThrough(views.stream().map(view -> (Relation.View) catalog.get(view)))
              .collect(Collectors.toSet());
      change(columns.stream(), fed::contains, BitSet::or);
      return this;
    }

    public Ledger add(UnfilledReads reads) {
      reads.notes.forEach(note -> change(note.columns(), note::covers, BitSet::or));
      return this;
    }

    public Ledger subtract(UnfilledReads reads) {
      reads.notes.forEach(note -> change(note.columns(), note::covers, BitSet::andNot));
      return this;
    }

    public Ledger retain(Set<UnfilledColumn> columns) {
      counted.keySet().retainAll(columns);
      return this;
    }

    private void change(
        Stream<UnfilledColumn> columns,
        Predicate<RelationId> whose,
        BiConsumer<BitSet, BitSet> operation) {
      BitSet chosen = new BitSet();
      IntStream.range(0, owners.size()).filter(i -> whose.test(owners.get(i))).forEach(chosen::set);
      columns.forEach(
          column -> operation.accept(counted.computeIfAbsent(column, _ -> new BitSet()), chosen));
    }

    /** Equal contents give equal results. */
    public UnfilledReads total() {
      Map<BitSet, Note> notes = new LinkedHashMap<>();
      counted.entrySet().stream()
          .filter(each -> !each.getValue().isEmpty())
          .sorted(
              Map.Entry.comparingByKey(
                  Comparator.comparing(UnfilledColumn::type).thenComparing(UnfilledColumn::column)))
          .forEach(each ->
              notes
                  .computeIfAbsent(each.getValue(), this::emptyNote)
                  .columnsByType
                  .computeIfAbsent(each.getKey().type(), _ -> new TreeSet<>())
                  .add(each.getKey().column()));
      return new UnfilledReads(List.copyOf(notes.values()));
    }

    private Note emptyNote(BitSet whose) {
      return new Note(
          owners.get(whose.length() - 1),
          IntStream.range(0, whose.length())
              .filter(i -> !whose.get(i))
              .mapToObj(owners::get)
              .collect(Collectors.toCollection(TreeSet::new)),
          new TreeMap<>());
    }
  }
}
