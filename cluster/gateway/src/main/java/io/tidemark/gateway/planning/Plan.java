package io.tidemark.gateway.planning;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.access.Needs;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Returning;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.planning.Explanations;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.sql.bind.BoundStatement;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is ready to run against one version of the catalog.
 *
 * @param columns those of its result, or null if it returns no rows
 * @param query yields its rows, if it is a SELECT or COPY TO
 * @param calls what it asks of the session before that, as {@code pin_epoch()} does
 * @param usesShards whether it reads or writes stored rows
 * @param needs the privileges that its user must have
 * @param warnings what each run tells the client
 * @param creation see {@link BoundStatement#creation}
 * @param asksForRights see {@link BoundStatement#asksForRights}
 * @param bytes about how much heap it takes beyond its text, as by a {@code *} or through a view,
 *     and again as much for each run
 */
public record Plan(
    Statement statement,
    List<SqlType> parameterTypes,
    @Nullable List<Column> columns,
    @Nullable PreparedQuery query,
    List<SessionCall> calls,
    boolean usesShards,
    Needs needs,
    List<SqlException> warnings,
    Statement.@Nullable Create creation,
    @Nullable Returning returning,
    boolean asksForRights,
    long bytes) {
  /** What the objects take that every plan has. */
  static final long LEAST_BYTES = 1 << 10;

  private static final long LARGE_BYTES = 64 << 10;
  private static final long BYTES_PER_NODE = 300;

  private Plan(
      Statement statement,
      List<SqlType> parameterTypes,
      @Nullable List<Column> columns,
      @Nullable PreparedQuery query,
      List<SessionCall> calls,
      boolean usesShards) {
    this(
        statement,
        parameterTypes,
        columns,
        query,
        calls,
        usesShards,
        Needs.NONE,
        List.of(),
        null,
        null,
        false,
        0);
  }

  static Plan of(BoundStatement bound, Catalog catalog) {
    Plan plan = prepare(bound, catalog);
    Needs needs =
        bound.creation() == null
            ? Needs.of(bound.statement(), bound.named(), catalog)
            : Needs.toRead(bound.named(), catalog);
    return new Plan(
        plan.statement,
        plan.parameterTypes,
        plan.columns,
        plan.query,
        plan.calls,
        plan.usesShards,
        needs,
        bound.warnings(),
        bound.creation(),
        plan.returning,
        bound.asksForRights(),
        Math.max(
            LEAST_BYTES,
            bytesOf(
                plan.statement,
                Stream.concat(
                        bound.named().stream(), needs.own().stream().map(Needs.Need::relation))
                    .toList())));
  }

  private static Plan prepare(BoundStatement bound, Catalog catalog) {
    Statement statement = bound.statement();
    List<SqlType> types = bound.parameterTypes();
    return switch (statement) {
      case Statement.Query query -> {
        SessionCall.Extractor calls = new SessionCall.Extractor(catalog, types.size());
        PreparedQuery rest = PreparedQuery.prepare(calls.extractFrom(query), catalog);
        checkWaitStandsAlone(query, calls.found());
        yield new Plan(
            statement, types, query.columns(), rest, calls.found(), readsShards(rest, catalog));
      }
      case Statement.CopyOut copy -> streaming(bound, copy.query(), null, catalog);
      case Statement.Declare declare -> streaming(bound, declare.query(), null, catalog);
      case Statement.Subscribe subscribe ->
          streaming(
              bound,
              subscribe.query(),
              subscribe.copy() == null ? subscribe.columns() : null,
              catalog);
      case Statement.ExplainAnalyze(Statement.Query query) -> {
        SessionCall.Extractor calls = new SessionCall.Extractor(catalog, types.size());
        PreparedQuery rest =
            Explanations.analysis(calls.extractReadingsFrom(query), catalog, System::nanoTime);
        yield new Plan(
            statement,
            types,
            Explanations.COLUMNS,
            rest,
            calls.found(),
            readsShards(rest, catalog));
      }
      case Statement.Explain explain -> {
        Statement.Query lines = Explanations.of(explain, catalog);
        yield new Plan(
            statement,
            types,
            lines.columns(),
            PreparedQuery.prepare(lines, catalog),
            List.of(),
            false);
      }
      case SessionStatement.Show show ->
          new Plan(
              statement,
              types,
              (show.name().equals("all") ? Stream.of("name", "setting") : Stream.of(show.name()))
                  .map(name -> new Column(name, SqlType.TEXT))
                  .toList(),
              null,
              List.of(),
              false);
      case Statement.Write write -> {
        SessionCall.Extractor calls = new SessionCall.Extractor(catalog, types.size());
        Statement rest = calls.extractFrom(write);
        Returning returning =
            bound.returning() == null ? null : calls.extractFrom(bound.returning());
        yield new Plan(
            rest,
            types,
            returning == null ? null : returning.columns(),
            null,
            calls.found(),
            true,
            Needs.NONE,
            List.of(),
            null,
            returning,
            false,
            0);
      }
      case Statement.CopyIn _ -> new Plan(statement, types, null, null, List.of(), true);
      default -> new Plan(statement, types, null, null, List.of(), false);
    };
  }

  private static Plan streaming(
      BoundStatement bound,
      Statement.Query query,
      @Nullable List<Column> columns,
      Catalog catalog) {
    List<SqlType> types = bound.parameterTypes();
    SessionCall.Extractor calls = new SessionCall.Extractor(catalog, types.size());
    PreparedQuery rest = PreparedQuery.prepare(calls.extractReadingsFrom(query), catalog);
    return new Plan(bound.statement(), types, columns, rest, calls.found(), true);
  }

  /** A statement gets its epoch before it waits, so that epoch may lack the event. */
  private static void checkWaitStandsAlone(Statement.Query query, List<SessionCall> calls) {
    Optional<SessionCall.Kind> wait =
        calls.stream()
            .map(SessionCall::kind)
            .filter(kind ->
                kind == SessionCall.Kind.WAIT_FOR_OFFSET || kind == SessionCall.Kind.WAIT_FOR_LSN)
            .findFirst();
    if (wait.isPresent() && Rels.expressions(query.plan()).stream().anyMatch(Plan::usesEpoch)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          wait.get().name().toLowerCase(Locale.ROOT)
              + "() cannot share a statement with a use of the epoch, which would be the"
              + " one from before the wait; wait in a statement of its own");
    }
  }

  private static boolean usesEpoch(Expr value) {
    return callsAny(value, Set.of("current_epoch", "pin_epoch", "backup_origin", "backup_page"));
  }

  private static boolean callsAny(Expr value, Set<String> functions) {
    return (value instanceof Expr.Call call && functions.contains(call.function()))
        || value.children().stream().anyMatch(child -> callsAny(child, functions));
  }

  private static boolean readsShards(PreparedQuery query, Catalog catalog) {
    return query.reads().stream().anyMatch(id -> !(catalog.get(id) instanceof Relation.Virtual));
  }

  /** Returns whether the statement is the session's own affair, and so works without a cluster. */
  public static boolean isLocal(Statement statement) {
    return switch (statement) {
      case Statement.Query _, Statement.Ddl _, Statement.Write _ -> false;
      // Each FETCH needs the rights as they are then.
      case Statement.Declare _, SessionStatement.Fetch _ -> false;
      case SessionStatement.AddKey _, SessionStatement.Lock _, SessionStatement.Prepare _ -> false;
      case Statement.CopyIn _, Statement.CopyOut _, Statement.Explain _, Statement.Subscribe _ ->
          false;
      case SessionStatement.Begin _,
          SessionStatement.Commit _,
          SessionStatement.Rollback _,
          SessionStatement.Savepoint _ ->
          true;
      // Another gateway may have granted the role just now.
      case SessionStatement.SetVariable set ->
          !set.name().matches("role|session_authorization") || set.value() == null;
      case SessionStatement.SetModes _, SessionStatement.Show _ -> true;
      case SessionStatement.Deallocate _,
          SessionStatement.Execute _,
          SessionStatement.Close _,
          SessionStatement.DiscardAll _,
          SessionStatement.Nothing _ ->
          true;
    };
  }

  /** Returns the plan of a FETCH for one cursor's rows. */
  public Plan withColumns(List<Column> rows) {
    return new Plan(
        statement,
        parameterTypes,
        rows,
        query,
        calls,
        usesShards,
        needs,
        warnings,
        creation,
        returning,
        asksForRights,
        bytes);
  }

  /** Returns whether it takes far more memory than a connection is charged for. */
  public boolean isLarge() {
    return bytes > LARGE_BYTES;
  }

  private static long bytesOf(Statement statement, List<Relation> named) {
    return switch (statement) {
      case Statement.Query select -> bytesOf(select.plan());
      case Statement.ExplainAnalyze(Statement.Query query) -> bytesOf(query.plan());
      case Statement.CopyOut copy -> bytesOf(copy.query().plan());
      case Statement.Declare declare -> bytesOf(declare.query().plan());
      case Statement.Subscribe subscribe -> bytesOf(subscribe.query().plan());
      default ->
          named.stream()
              .collect(
                  Collectors.toMap(Relation::id, relation -> relation.columns().size(), Math::max))
              .values()
              .stream()
              .mapToLong(width -> BYTES_PER_NODE * width)
              .sum();
    };
  }

  /** Estimates the heap that the plan of a query takes. */
  public static long bytesOf(Rel plan) {
    return BYTES_PER_NODE
        * (columnsIn(plan) + Rels.expressions(plan).stream().mapToLong(Plan::nodesOf).sum());
  }

  private static long columnsIn(Rel plan) {
    return plan.types().size() + plan.inputs().stream().mapToLong(Plan::columnsIn).sum();
  }

  private static long nodesOf(Expr value) {
    return 1 + value.children().stream().mapToLong(Plan::nodesOf).sum();
  }

  /** Returns whether it is a query that reads few rows, and asks nothing of its session. */
  public boolean isShortQuery() {
    return statement instanceof Statement.Query
        && calls.isEmpty()
        && query != null
        && !query.scans();
  }

  /** Reads the constants that were lifted out of a text, as this plan's parameters. */
  public Vector[] readConstants(List<? extends @Nullable String> values, Zone zone) {
    Vector[] read = new Vector[values.size()];
    Arrays.setAll(read, i -> TextFormat.parse(parameterTypes.get(i), values.get(i), zone));
    return read;
  }

  /** Returns whether it is a query of nothing but the definitions. */
  public boolean onlyDescribes() {
    return (statement instanceof Statement.Query || statement instanceof Statement.Declare)
        && calls.isEmpty()
        && query != null
        && query.reads().stream().allMatch(id -> CatalogSchema.find(id).isPresent());
  }

  /**
   * Returns whether it is a SELECT that gives a command and reads nothing. That leaves the choice
   * of the transaction's epoch to the next statement.
   */
  public boolean onlyCommands() {
    return statement instanceof Statement.Query select
        && calls.stream().anyMatch(call -> call.kind().isCommand())
        && Rels.expressions(select.plan()).stream().noneMatch(Plan::usesEpoch);
  }

  /** Returns whether it is a SELECT whose result is the same at every epoch. */
  public boolean ignoresEpoch() {
    return statement instanceof Statement.Query select
        && query != null
        && query.reads().isEmpty()
        && calls.stream().allMatch(call -> call.kind().staysInSession())
        && Rels.expressions(select.plan()).stream()
            .noneMatch(value -> usesEpoch(value) || callsAny(value, Set.of("now")));
  }

  public boolean endsTransaction() {
    return statement instanceof SessionStatement.Commit
        || statement instanceof SessionStatement.Rollback;
  }
}
