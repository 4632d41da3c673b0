package io.tidemark.plan.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.StoredGraph;
import io.tidemark.plan.source.FileList;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.source.WayOn;
import io.tidemark.types.Bulky;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An entry of the catalog. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Relation extends WayOn.Subject, Bulky {
  RelationId id();

  RelationHeader header();

  default QualifiedName qualifiedName() {
    return header().name();
  }

  @Override
  default String quotedName() {
    return qualifiedName().quoted();
  }

  /**
   * Returns its name as messages and system tables show it: {@code orders}, {@code tidemark.nodes}.
   */
  default String name() {
    return qualifiedName().toString();
  }

  List<Column> columns();

  default List<SqlType> types() {
    return columns().stream().map(Column::type).toList();
  }

  /** Returns whether it belongs to a {@link Build}, so that statements do not see it yet. */
  default boolean building() {
    return false;
  }

  /** Returns whether it is a view in use. A build has no users yet, and an index is only a copy. */
  default boolean hasStateOfItsOwn() {
    return this instanceof View view && !view.building() && view.isMaterialized();
  }

  /** Returns whether it needs rows before it can be published. */
  default boolean needsBuild() {
    return this instanceof View || this instanceof SourceTable;
  }

  /** Returns whether it is a view that stands for a {@link Sink}. */
  default boolean isSink() {
    return this instanceof View view && view.purpose() instanceof ViewPurpose.Sending;
  }

  /** Returns the id of the {@link SourceStream} that feeds it directly, or null. */
  default @Nullable RelationId stream() {
    return this instanceof Source ? id() : null;
  }

  /** Returns the relations that it cannot exist without. */
  default SortedSet<RelationId> dependencies() {
    return new TreeSet<>();
  }

  /** Returns those of its columns' defaults that say anything, in the columns' order. */
  default List<ColumnDefault> defaults() {
    return List.of();
  }

  /** Returns, for each column that was added at the end, the value that earlier rows have. */
  default List<Expr.Literal> addedValues() {
    return defaults().stream().flatMap(each -> Stream.ofNullable(each.earlier())).toList();
  }

  /** Returns why its state may be wrong. Only an upgrade finds any. */
  default List<Defect> defects() {
    return List.of();
  }

  /** Returns it with other defects. A table has none. */
  default Relation marked(List<Defect> others) {
    return RelationCopies.marked(this, others);
  }

  default Relation under(RelationHeader other) {
    return RelationCopies.under(this, other);
  }

  default Relation renamed(QualifiedName other) {
    return RelationCopies.renamed(this, other);
  }

  /** Returns the relation with other ids, for itself and for what it depends on. */
  default Relation renumbered(UnaryOperator<RelationId> ids) {
    return RelationCopies.renumbered(this, ids);
  }

  /** Returns it hidden in a build, or published. A virtual one stays as it is. */
  default Relation hidden(boolean building) {
    return RelationCopies.hidden(this, building);
  }

  /**
   * A replayable stream.
   *
   * @param primaryKey the key columns of an upsert source; empty for a stream that only appends
   * @param formerNames are on the events that it rejected before it was renamed
   * @param schemaReview is null for a source of a release before 0.5.0 until its registry has
   *     answered
   * @param files is null unless it reads files, and has found some
   */
  @RecordBuilder
  record Source(
      RelationId id,
      @JsonProperty("name") RelationHeader header,
      List<Column> columns,
      List<Integer> primaryKey,
      Map<String, String> options,
      boolean paused,
      SourceGaps gaps,
      boolean building,
      List<ColumnDefault> defaults,
      List<String> formerNames,
      List<Defect> defects,
      @Nullable SchemaReview schemaReview,
      @Nullable FileList files)
      implements Relation, RelationSourceBuilder.With {
    /** Makes a source that has skipped nothing. */
    public Source(
        RelationId id,
        RelationHeader header,
        List<Column> columns,
        List<Integer> primaryKey,
        Map<String, String> options,
        boolean paused) {
      this(
          id,
          header,
          columns,
          primaryKey,
          options,
          paused,
          SourceGaps.NONE,
          false,
          List.of(),
          List.of(),
          List.of(),
          SchemaReview.NONE,
          null);
    }

    public Source widened(List<Column> all, List<ColumnDefault> allDefaults) {
      return withColumns(all).withDefaults(allDefaults);
    }

    public Source with(Map<String, String> newOptions, boolean nowPaused) {
      return withOptions(newOptions).withPaused(nowPaused);
    }

    /** Returns it with those of some options that it lacks. */
    public Source withAbsent(Map<String, String> more) {
      Map<String, String> all = new LinkedHashMap<>(options);
      more.forEach(all::putIfAbsent);
      return with(all, paused);
    }

    public Source skipping(SourceGaps more) {
      return withGaps(gaps.then(more));
    }

    /** Returns whether it begins wherever its log ends when it is first looked at. */
    public boolean startsAtLatest() {
      return "latest".equalsIgnoreCase(options.get("start_at"));
    }

    /** Returns the names that its rejected events can have, also from earlier releases. */
    public Stream<String> namesOnEvents() {
      return Stream.concat(Stream.of(name(), qualifiedName().joined()), formerNames.stream())
          .distinct();
    }

    /** Leaves out the options, some of which are secrets. */
    @Override
    public String toString() {
      return "source " + name();
    }
  }

  /** Returns the usual name of a relation's primary key. */
  static String keyNameOf(String relation) {
    return relation + "_pkey";
  }

  /** A table that users write. */
  @RecordBuilder
  record Table(
      RelationId id,
      @JsonProperty("name") RelationHeader header,
      List<Column> columns,
      List<Integer> primaryKey,
      List<Integer> notNull,
      boolean building,
      List<ColumnDefault> defaults,
      @Nullable String givenKeyName)
      implements Relation, RelationTableBuilder.With {
    public Table(
        RelationId id,
        RelationHeader header,
        List<Column> columns,
        List<Integer> primaryKey,
        List<Integer> notNull) {
      this(id, header, columns, primaryKey, notNull, false, List.of(), null);
    }

    /**
     * Returns the name of its primary key. Earlier releases gave none, and it follows the table's.
     */
    public String keyName() {
      return givenKeyName == null ? keyNameOf(header.name().name()) : givenKeyName;
    }
  }

  /**
   * A table that its source keeps equal to one upstream. It has no columns until its statement
   * runs, and is being built until it has its rows.
   */
  @RecordBuilder
  record SourceTable(
      RelationId id,
      RelationHeader header,
      List<Column> columns,
      List<Integer> primaryKey,
      RelationId source,
      String upstreamSchema,
      String upstreamName,
      boolean building)
      implements Relation, RelationSourceTableBuilder.With {
    @Override
    public RelationId stream() {
      return source;
    }

    @Override
    public SortedSet<RelationId> dependencies() {
      return new TreeSet<>(List.of(source));
    }
  }

  /** A relation that a statement defines in terms of others. */
  sealed interface Derived extends Relation {
    Definition definition();

    @Override
    default SortedSet<RelationId> dependencies() {
      return definition().inputs().stream()
          .map(Definition.Input::relation)
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }

  /**
   * A materialized view, an index or a sink: whatever a graph of operators keeps up to date.
   *
   * @param starts the offsets from which it counts each source. One that is missing counts from
   *     where the source began, and an empty list says that its start is not known.
   * @param layoutVersion the rules by which its rows and state are placed and stored. A view keeps
   *     those under which it was created.
   * @param inheritance what it keeps of its previous version's state
   * @param defaults for an index, those of the columns that were added after it was created
   * @param graph what runs, and never changes. It is null until the statement is submitted.
   * @param oldOperators those that are wrong if 0.3.0 or earlier gave them certain rows, counted
   *     from 1. Only the upgrade reads this.
   * @param gaps the offsets of each source of files that it was built without, as their files had
   *     gone. Release 0.6.0 recorded a start instead, and not what it left out.
   */
  @RecordBuilder
  record View(
      RelationId id,
      @JsonProperty("name") RelationHeader header,
      List<Column> columns,
      Definition definition,
      Rel plan,
      Map<String, String> options,
      @JsonProperty("indexKey") ViewPurpose purpose,
      boolean building,
      Map<RelationId, List<Long>> starts,
      int layoutVersion,
      @Nullable KeptState inheritance,
      List<ColumnDefault> defaults,
      @Nullable StoredGraph graph,
      List<Defect> defects,
      List<Integer> oldOperators,
      Map<RelationId, List<SourceGaps.Gap>> gaps)
      implements Derived, RelationViewBuilder.With {
    /** The layout of new views. Those of release 0.1.0 have 0, and those of 0.2.0 have 1. */
    public static final int LAYOUT_VERSION = 2;

    public View {
      if (OldSinks.isOne(purpose, options)) {
        purpose = OldSinks.purposeIn(options);
        options = OldSinks.writtenOf(options);
      }
    }

    /** Makes a view whose build has not started. */
    public View(
        RelationId id,
        RelationHeader header,
        List<Column> columns,
        Definition definition,
        Rel plan,
        Map<String, String> options,
        ViewPurpose purpose) {
      this(
          id,
          header,
          columns,
          definition,
          plan,
          options,
          purpose,
          false,
          Map.of(),
          LAYOUT_VERSION,
          null,
          List.of(),
          null,
          List.of(),
          List.of(),
          Map.of());
    }

    /** Makes a view that is never bound again. */
    public View(
        RelationId id,
        RelationHeader header,
        List<Column> columns,
        String sql,
        Rel plan,
        Map<String, String> options,
        boolean building) {
      this(
          id,
          header,
          columns,
          new Definition(sql, List.of()),
          plan,
          options,
          ViewPurpose.MATERIALIZED,
          building,
          Map.of(),
          LAYOUT_VERSION,
          null,
          List.of(),
          null,
          List.of(),
          List.of(),
          Map.of());
    }

    /**
     * Returns whether a row fails only where its query reaches the error. A view of an earlier
     * layout has to take back its rows as it got them.
     */
    public boolean defersErrors() {
      return layoutVersion >= 2;
    }

    public boolean isMaterialized() {
      return purpose instanceof ViewPurpose.Materialized;
    }

    public boolean isIndex() {
      return purpose instanceof ViewPurpose.Index;
    }

    /** Returns the relations that the plan reads. */
    public SortedSet<RelationId> reads() {
      return Rels.scanned(plan);
    }

    @Override
    public SortedSet<RelationId> dependencies() {
      SortedSet<RelationId> all = Derived.super.dependencies();
      all.addAll(reads());
      return all;
    }

    @Override
    public View renumbered(UnaryOperator<RelationId> ids) {
      return (View) Derived.super.renumbered(ids);
    }

    public View startingAt(Map<RelationId, List<Long>> offsets) {
      return withStarts(offsets);
    }

    /** Returns it with the starts and gaps that another has in some sources, and no others. */
    public View countingLike(View other, Predicate<RelationId> sources) {
      return withStarts(only(other.starts, sources, Map.of()))
          .withGaps(only(other.gaps, sources, Map.of()));
    }

    /** Returns it with the starts and gaps that its build has chosen for what it has to read. */
    public View backfilledFrom(
        Map<RelationId, List<Long>> chosenStarts,
        Map<RelationId, List<SourceGaps.Gap>> chosenGaps) {
      Predicate<RelationId> isSpared = Predicate.not(backfills()::contains);
      return withStarts(only(starts, isSpared, chosenStarts))
          .withGaps(only(gaps, isSpared, chosenGaps));
    }

    private static <T> Map<RelationId, T> only(
        Map<RelationId, T> all, Predicate<RelationId> sources, Map<RelationId, T> further) {
      Map<RelationId, T> kept = new TreeMap<>(all);
      kept.keySet().removeIf(sources.negate());
      kept.putAll(further);
      return kept;
    }

    public List<SourceGaps.Gap> gapsIn(RelationId source) {
      return gaps.getOrDefault(source, List.of());
    }

    /**
     * Returns the view as one that keeps some state, with an equal plan that fits that state. That
     * has yet to be compiled.
     */
    public View inheriting(Rel fitted, int layout, @Nullable KeptState state) {
      return with().plan(fitted).layoutVersion(layout).inheritance(state).graph(null).build();
    }

    public View widened(List<Column> all, Rel scan, List<ColumnDefault> added) {
      return with().columns(all).plan(scan).defaults(added).build();
    }

    /** Returns the relations that its build has to read from their beginning. */
    public SortedSet<RelationId> backfills() {
      SortedSet<RelationId> inputs = reads();
      if (inheritance != null) {
        inheritance.spared().forEach(inputs::remove);
      }
      return inputs;
    }

    /** Returns whether it may have started late, without a record of where. */
    public boolean hasUnknownStart(RelationId source) {
      return List.of().equals(starts.get(source));
    }

    /** Returns whether release 0.1.0 or 0.2.0 made its plan. */
    public boolean isOfEarlierRelease() {
      return inheritance == null ? layoutVersion < 2 : inheritance.predatesProvisos();
    }

    /** Returns whether it is being built with state that belongs to another view for now. */
    public boolean follows(RelationId view) {
      return building && inheritance != null && inheritance.predecessor().equals(view);
    }

    /** Leaves out the options, since a sink's hold secrets. */
    @Override
    public String toString() {
      return "view %s (%s)".formatted(name(), id);
    }
  }

  /** A view without rows of its own. Statements that name it get its query instead. */
  @RecordBuilder
  record PlainView(
      RelationId id,
      @JsonProperty("name") RelationHeader header,
      List<Column> columns,
      Definition definition,
      boolean building,
      List<Defect> defects)
      implements Derived, RelationPlainViewBuilder.With {
    public PlainView(
        RelationId id,
        RelationHeader header,
        List<Column> columns,
        Definition definition,
        boolean building) {
      this(id, header, columns, definition, building, List.of());
    }
  }

  /**
   * A function in SQL. Statements that call it get its body instead, and depend on it as on a plain
   * view, so its replacement replaces them too.
   *
   * @param header has its {@link #signature} for a name
   * @param columns its parameters, whose names may be empty
   */
  @RecordBuilder
  record SqlFunction(
      RelationId id,
      @JsonProperty("name") RelationHeader header,
      List<Column> columns,
      SqlType result,
      Definition definition,
      boolean building,
      List<Defect> defects)
      implements Derived, RelationSqlFunctionBuilder.With {

    public SqlFunction(
        RelationId id,
        RelationHeader header,
        List<Column> columns,
        SqlType result,
        Definition definition,
        boolean building) {
      this(id, header, columns, result, definition, building, List.of());
    }

    public static QualifiedName signature(QualifiedName bare, List<Column> parameters) {
      return bare.sibling(
          parameters.stream()
              .map(each -> TypeNames.of(each.type()))
              .collect(Collectors.joining(", ", bare.name() + "(", ")")));
    }

    public String bareName() {
      String signature = header.name().name();
      return signature.substring(0, signature.lastIndexOf('('));
    }
  }

  /** A system table that is not stored in shards. The gateway supplies its rows. */
  @RecordBuilder
  record Virtual(RelationId id, @JsonProperty("name") RelationHeader header, List<Column> columns)
      implements Relation, RelationVirtualBuilder.With {}
}
