package io.tidemark.gateway.subscribe;

import static java.util.Objects.requireNonNull;

import io.tidemark.expression.function.Functions;
import io.tidemark.gateway.admission.CostlyCursor;
import io.tidemark.gateway.planning.SessionCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.query.ChangedRows;
import io.tidemark.query.Cursor;
import io.tidemark.query.EarlierRows;
import io.tidemark.query.QueryContext;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.router.Snapshot;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.sql.bind.BoundStatement;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query with its parameters, as it is planned for some range of epochs. */
record Followed(Planned planned, Vector[] parameters) {
  /**
   * The part that is the same whatever the parameters.
   *
   * @param readings the calls on the session whose results follow the parameters
   * @param indexes those that it may read
   * @param linear is set if each stored row adds to the result on its own, and the same at any
   *     epoch
   */
  record Planned(
      Statement.Query bound,
      List<SqlType> parameterTypes,
      PreparedQuery query,
      List<Expr.Call> readings,
      List<RelationId> indexes,
      @Nullable Chain linear) {
    /** All of a gateway's feeds wait meanwhile. */
    private static final Duration LONGEST_PLANNING = Duration.ofSeconds(2);

    static Planned of(String sql, List<SqlType> parameterTypes, Outlook outlook, Catalog catalog) {
      try {
        return CostlyCursor.limit(LONGEST_PLANNING)
            .over(() -> plan(sql, parameterTypes, outlook, catalog));
      } catch (WorkLimit.Reached _) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the constants of a subscribed query may take at most %d s to compute"
                .formatted(LONGEST_PLANNING.toSeconds()));
      }
    }

    private static Planned plan(
        String sql, List<SqlType> parameterTypes, Outlook outlook, Catalog catalog) {
      BoundStatement typed =
          ParsedStatement.parseAll(sql).getFirst().bind(catalog, parameterTypes, outlook);
      Statement.Query bound = (Statement.Query) typed.statement();
      SessionCall.Extractor calls = new SessionCall.Extractor(catalog, parameterTypes.size());
      PreparedQuery query = PreparedQuery.prepare(calls.extractReadingsFrom(bound), catalog);
      return new Planned(
          bound,
          typed.parameterTypes(),
          query,
          calls.found().stream().map(SessionCall::written).toList(),
          query.reads().stream()
              .flatMap(id -> catalog.indexesOf(id).stream())
              .map(Relation::id)
              .toList(),
          Rels.expressions(bound.plan()).stream().anyMatch(Planned::varies)
              ? null
              : Chain.of(bound.plan(), catalog));
    }

    private static boolean varies(Expr expr) {
      return (expr instanceof Expr.Call call && Functions.isVolatile(call.function()))
          || expr.children().stream().anyMatch(Planned::varies);
    }

    /**
     * Returns whether it can go on, given how another catalog would have it. Each epoch is read
     * with its own indexes, since they may choose among rows that tie.
     */
    boolean suits(Planned other) {
      return bound.equals(other.bound) && indexes.equals(other.indexes);
    }
  }

  /**
   * Filters and projections of one stored relation, in terms of its columns. That stays equal when
   * the relation gains columns or indexes that make no difference to the query.
   */
  record Chain(RelationId relation, List<Expr> conditions, List<Expr> values) {
    static @Nullable Chain of(Rel plan, Catalog catalog) {
      if (plan instanceof Rel.Scan(RelationId relation, List<SqlType> types)) {
        List<Expr> columns =
            IntStream.range(0, types.size())
                .<Expr>mapToObj(i -> new Expr.ColumnRef(i, types.get(i)))
                .toList();
        return catalog.get(relation) instanceof Relation.Virtual
            ? null
            : new Chain(relation, List.of(), columns);
      }
      Chain input =
          plan instanceof Rel.Filter || plan instanceof Rel.Project
              ? of(plan.inputs().getFirst(), catalog)
              : null;
      Chain chain = input == null ? null : input.then(plan);
      return chain == null || chain.isTooLarge() ? null : chain;
    }

    private boolean isTooLarge() {
      return Stream.concat(conditions.stream(), values.stream())
          .anyMatch(each -> each.exceeds(Expr.MAX_SUBSTITUTED_NODES));
    }

    private Chain then(Rel step) {
      if (step instanceof Rel.Filter filter) {
        Stream<Expr> added = Stream.of(filter.condition().substitute(values));
        return new Chain(relation, Stream.concat(conditions.stream(), added).toList(), values);
      }
      List<Expr> projected = ((Rel.Project) step).expressions();
      return new Chain(relation, conditions, Expr.map(projected, each -> each.substitute(values)));
    }
  }

  List<SqlType> types() {
    return planned.bound.plan().types();
  }

  Cursor open(Snapshot epoch) {
    return open(planned.query, epoch, epoch, epoch.errors());
  }

  /**
   * Reads what the rows that differ between two epochs give at one of the two. It does without
   * indexes, since both sides must read the same table, and an index may be missing or failing at
   * either.
   */
  Cursor openChanged(Snapshot earlier, Snapshot later, boolean before) {
    RelationId relation = requireNonNull(planned.linear).relation();
    long since = TableLock.priorEpochsIn(earlier.errors()).getOrDefault(relation, earlier.epoch());
    Long until = TableLock.priorEpochsIn(later.errors()).get(relation);
    ShardAccess shards =
        until == null ? later : EarlierRows.of(later, later.catalog(), relation, until);
    Snapshot shown = before ? earlier : later;
    return open(
        planned.query.withoutIndexes(),
        shown,
        new ChangedRows(shards, since, before),
        shown.errors().stream()
            .filter(error -> TableLock.priorOf(error) == null || !error.view().equals(relation))
            .toList());
  }

  /** It waits for a view over a locked table, since the changes of a view go by its own epochs. */
  private Cursor open(
      PreparedQuery query, Snapshot epoch, ShardAccess shards, List<RelationStatus> errors) {
    return CostlyCursor.open(
        epoch,
        () ->
            query.open(
                new QueryContext(
                    parameters,
                    shards,
                    epoch.epoch(),
                    epoch.timeMicros(),
                    errors.stream().map(TableLock::withoutPriorViews).toList(),
                    epoch.isPinned(),
                    epoch::rows,
                    false)));
  }
}
