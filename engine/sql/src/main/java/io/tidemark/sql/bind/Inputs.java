package io.tidemark.sql.bind;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Zone;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the relations that a definition names, and shows a definition that is bound again the
 * columns that it saw at first.
 */
public final class Inputs {
  private final Map<RelationId, Definition.Input> named = new LinkedHashMap<>();

  /** Columns that the definition once saw. A parameter stands for each, since views have none. */
  private final List<String> lost = new ArrayList<>();

  private final Zone zone;
  private final List<String> path;
  private @Nullable Definition earlier;
  private Zone zoneOfLiterals;
  private final Set<CallShape> calls = new HashSet<>();
  private BiPredicate<Relation.SqlFunction, CallShape> revealed = (_, _) -> false;
  private Relation.@Nullable Derived marked;
  private int viewDepth;
  private int callDepth;
  private boolean zoneIsOpen;
  private boolean hasCalled;
  private boolean hasGroupingSets;
  private boolean showsFirstTypes;
  private boolean hasMisreadName;

  Inputs(@Nullable Definition earlier, Zone zone, List<String> path) {
    this.path = path;
    this.earlier = earlier;
    this.zone = zone;
    zoneOfLiterals = zone;
  }

  /** Returns the time zone of the casts and calls that are being bound. */
  public Zone zone() {
    return zoneIsOpen ? Zone.OPEN : zone;
  }

  /** Binds an expression that other sessions will compute, each in its own zone. */
  public Expr withOpenZone(Supplier<Expr> bind) {
    zoneIsOpen = true;
    try {
      return bind.get();
    } finally {
      zoneIsOpen = false;
    }
  }

  /** A plain view's constants keep the meaning that they had when it was created. */
  Zone zoneOfLiterals() {
    return zoneOfLiterals;
  }

  /** Returns the schemas in which the text that is being bound looks bare names up. */
  public List<String> path() {
    return earlier == null ? path : earlier.path();
  }

  /** Returns whether the text that is being bound is that of an existing relation. */
  boolean isStored() {
    return earlier != null;
  }

  /** Returns what a name meant when the text being bound was written. */
  Optional<Definition.Input> meaningOf(QualifiedName name) {
    return Optional.ofNullable(earlier).flatMap(definition -> definition.input(name));
  }

  /** Returns the name by which the text being bound knows a relation, even if that has moved. */
  public QualifiedName nameOf(Relation relation) {
    return Optional.ofNullable(earlier)
        .flatMap(definition -> definition.input(relation.id()))
        .map(Definition.Input::name)
        .orElse(relation.qualifiedName());
  }

  /** Returns the columns of a relation that the text being bound sees, given all that it has. */
  public List<OutputColumn> visible(Relation relation, List<OutputColumn> columns) {
    Definition.Input input =
        Optional.ofNullable(earlier)
            .flatMap(definition -> definition.input(relation.id()))
            .orElseGet(() ->
                new Definition.Input(relation.id(), relation.qualifiedName(), relation.columns()));
    List<Column> seen = input.columns();
    if (viewDepth == 0) {
      named.put(relation.id(), input);
    }
    return seen.equals(relation.columns())
        ? columns
        : seen.stream()
            .map(column ->
                Namespace.find(columns, column.name())
                    .map(found -> showsFirstTypes && viewDepth == 0 ? as(column, found) : found)
                    .orElseGet(() -> standIn(relation, column)))
            .toList();
  }

  /** Gives columns the types that they had when the text was written. The plan is not to be run. */
  public void showFirstTypes() {
    showsFirstTypes = true;
  }

  private static OutputColumn as(Column seen, OutputColumn found) {
    return found.value().type().equals(seen.type())
        ? found
        : new OutputColumn(found.name(), new Expr.Cast(found.value(), seen.type()));
  }

  boolean isInsideView() {
    return viewDepth > 0;
  }

  /** Binds the text of a plain view that the statement names. */
  public <T> T inside(Relation.Derived view, Supplier<T> binder) {
    return inside(view, Zone.named(view.definition().timeZone()), binder);
  }

  private <T> T inside(Relation.Derived view, Zone literals, Supplier<T> binder) {
    if (!view.defects().isEmpty()) {
      marked = view;
    }
    Zone outerLiterals = zoneOfLiterals;
    zoneOfLiterals = literals;
    Definition outer = earlier;
    earlier = view.definition();
    viewDepth++;
    T bound = binder.get();
    viewDepth--;
    earlier = outer;
    zoneOfLiterals = outerLiterals;
    return bound;
  }

  /** Fails if the statement has used a plain view or a function that has a {@link Defect}. */
  public void refuseMarkedTexts() {
    if (marked != null) {
      throw Defect.refusalOf(marked);
    }
  }

  /** Notes a name to which releases up to 0.6.0 gave another meaning. */
  public void noteMisreadName() {
    hasMisreadName = true;
  }

  public boolean hasMisreadName() {
    return hasMisreadName;
  }

  /** A call, by all that decides which function it means. */
  public record CallShape(String name, List<SqlType> arguments) {}

  /** In a text that is bound again, a function that was created after it captures no call. */
  public boolean mayCall(Relation.SqlFunction function, CallShape call) {
    if (viewDepth == 0) {
      calls.add(call);
    }
    return earlier == null
        || earlier.input(function.id()).isPresent()
        || (viewDepth == 0 && revealed.test(function, call));
  }

  /** Lets some calls of the definition mean functions that it has not called so far. */
  public void reveal(BiPredicate<Relation.SqlFunction, CallShape> which) {
    revealed = which;
  }

  /** Returns the calls in the statement's own text whose name a user's function has. */
  public Set<CallShape> calls() {
    return calls;
  }

  /**
   * Binds the body of a function, whose call lies at some depth in the text being bound.
   *
   * @param isQuoted whether the body is a string, whose constants are read anew for each call
   */
  public Expr calling(
      Relation.SqlFunction function, boolean isQuoted, int depth, Supplier<Expr> binder) {
    if (viewDepth == 0) {
      named.put(function.id(), new Definition.Input(function.id(), nameOf(function), List.of()));
    }
    hasCalled = true;
    callDepth += depth;
    StatementLimits.checkTreeDepth(callDepth);
    Expr body = isQuoted ? inside(function, zone, binder) : inside(function, binder);
    callDepth -= depth;
    return body;
  }

  /** Fails for a clause that is stored bound, which no replacement of a function would reach. */
  public void refuseCalls(String clause) {
    if (hasCalled) {
      throw SqlException.unsupported("a function written in SQL, in " + clause + ",");
    }
  }

  /** Binds one SELECT. */
  public BoundQuery selecting(boolean withGroupingSets, Supplier<BoundQuery> binder) {
    boolean outer = hasGroupingSets;
    hasGroupingSets = withGroupingSets;
    try {
      return binder.get();
    } finally {
      hasGroupingSets = outer;
    }
  }

  /**
   * Returns whether the SELECT being bound has grouping sets. Its columns and calls must then stay
   * apart even where their values are equal, since a set may have one and lack the other.
   */
  public boolean hasGroupingSets() {
    return hasGroupingSets;
  }

  public Definition definition(String sql) {
    return new Definition(sql, List.copyOf(named.values()), zone.name(), path);
  }

  /** Fails if the finished plan needs a column that its relation no longer has. */
  public void refuseLostColumns(Rel plan) {
    Rels.expressions(plan).forEach(this::refuseLostColumns);
  }

  private void refuseLostColumns(Expr expr) {
    if (expr instanceof Expr.Parameter parameter) {
      throw lost.isEmpty()
          ? SqlException.unsupported("a parameter in a view")
          : Errors.of(
              SqlState.UNDEFINED_COLUMN, "column %s does not exist", lost.get(parameter.index()));
    }
    expr.children().forEach(this::refuseLostColumns);
  }

  private OutputColumn standIn(Relation relation, Column column) {
    if (viewDepth > 0) {
      // When the column went away, the plain view was found not to need it.
      return new OutputColumn(column.name(), new Expr.Literal(null, column.type()));
    }
    lost.add(relation.name() + "." + column.name());
    return new OutputColumn(column.name(), new Expr.Parameter(lost.size() - 1, column.type()));
  }
}
