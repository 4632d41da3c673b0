package io.tidemark.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Permissions;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.sql.grammar.SqlParser.CreateTableAsContext;
import io.tidemark.sql.grammar.SqlParser.CreateViewContext;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.text.Zone;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The state of binding one statement. */
public final class Binding {
  private final Catalog catalog;
  private final Outlook outlook;
  private final List<SqlException> warnings = new ArrayList<>();
  private final boolean definesView;
  private InputOrder.Use orderUse;
  private final boolean readsSources;
  private final Inputs inputs;
  private final ColumnIds ids = new ColumnIds();
  private final Subqueries subqueries = new Subqueries(ids);
  private final Typing typing;
  private final CatalogTerms catalogTerms;
  private final Map<QueryContext, String> subqueryNames = new HashMap<>();
  private final Map<RelationId, Relation> named = new TreeMap<>();
  private final List<Expr> namedColumns = new ArrayList<>();
  private final Set<Expr> written = Sets.newIdentityHashSet();
  private long expressionNodes;
  private int tables;
  private boolean asksForRights;
  private String script = "";
  private Optional<Rel> replacedPlan = Optional.empty();

  /** Starts to bind a statement. */
  public Binding(
      Catalog catalog, Parameters parameters, ParserRuleContext statement, Outlook outlook) {
    this(catalog, parameters, statement, outlook, null);
  }

  /** Starts to bind a definition again, with the columns and the zone that it had at first. */
  public Binding(
      Catalog catalog, Parameters parameters, ParserRuleContext statement, Definition earlier) {
    this(catalog, parameters, statement, earlier, Principal.BUILT_IN);
  }

  /** Does the same for the relation's owner. */
  public Binding(
      Catalog catalog,
      Parameters parameters,
      ParserRuleContext statement,
      Definition earlier,
      Principal owner) {
    this(
        catalog,
        parameters,
        statement,
        new Outlook(Zone.named(earlier.timeZone()), earlier.path(), Actor.of(owner)),
        earlier);
  }

  private Binding(
      Catalog catalog,
      Parameters parameters,
      ParserRuleContext statement,
      Outlook outlook,
      @Nullable Definition earlier) {
    this.outlook = outlook;
    this.catalog = catalog;
    this.definesView = statement instanceof CreateViewContext;
    orderUse = definesView ? InputOrder.Use.VIEW : InputOrder.Use.QUERY;
    this.readsSources =
        statement instanceof DefinitionContext && !(statement instanceof CreateTableAsContext);
    this.inputs = new Inputs(earlier, outlook.zone(), outlook.path());
    this.typing = new Typing(parameters, inputs);
    this.catalogTerms = new CatalogTerms(this, catalog, statement);
  }

  public Catalog catalog() {
    return catalog;
  }

  /** Returns the text that the statement was parsed from. */
  public String script() {
    return script;
  }

  public void setScript(String text) {
    script = text;
  }

  public Outlook outlook() {
    return outlook;
  }

  public TargetNames names() {
    return new TargetNames(catalog, inputs.path(), inputs.isStored(), outlook.actor());
  }

  public Authorizer authorizer() {
    return Authorizer.of(catalog, outlook.actor());
  }

  /** Returns the judge of a statement whose result tells of rights, or that nobody else checks. */
  public Authorizer presentRights() {
    asksForRights = true;
    return outlook.judge() == null ? authorizer() : outlook.judge();
  }

  public boolean asksForRights() {
    return asksForRights;
  }

  /** Returns the header of a relation that the statement creates. */
  public RelationHeader headerFor(QualifiedName name) {
    return new RelationHeader(name, Principal.ownerNamed(outlook.actor().role(), catalog.roles()));
  }

  /** Returns whether the statement's own conditions must not see the rows that a view hides. */
  public boolean mustGuard(Relation.PlainView view) {
    return definesView
        ? !Rights.of(catalog, outlook.actor().role()).owns(view)
        : Permissions.of(catalog).lists(view);
  }

  /** Returns what the client is to be told whenever the statement runs, in a list to add to. */
  public List<SqlException> warnings() {
    return warnings;
  }

  /** Notes that the statement has named a column, and returns it. */
  public Expr noteColumn(Expr column) {
    namedColumns.add(column);
    return column;
  }

  /**
   * Notes that a value stands in the text, and is not just a part of what something there means.
   */
  public Expr noteWritten(Expr value) {
    if (inputs.hasGroupingSets()) {
      written.add(value);
    }
    return value;
  }

  /** Tells whether this very object was {@linkplain #noteWritten noted}. */
  public boolean isWritten(Expr value) {
    return written.contains(value);
  }

  /** Returns each mention of a column so far, also those in subqueries and aggregates. */
  public List<Expr> namedColumns() {
    return Collections.unmodifiableList(namedColumns);
  }

  public Inputs inputs() {
    return inputs;
  }

  /** Returns whether the statement defines a materialized view. */
  public boolean definesView() {
    return definesView;
  }

  /** Notes that the statement defines the next version of a relation. */
  public void noteReplaced(Relation old) {
    if (old instanceof Relation.View view) {
      replacedPlan = Optional.of(view.plan());
    }
  }

  /** Returns the stored plan of the materialized view that the statement replaces. */
  public Optional<Rel> replacedPlan() {
    return replacedPlan;
  }

  public ColumnIds ids() {
    return ids;
  }

  /** Returns what keeps the order of rows for a SELECT that reads these values. */
  public InputOrder inputOrder(Collection<Expr> read) {
    return new InputOrder(catalog, ids, orderUse, Exprs.columns(read));
  }

  /** Notes that the statement has window functions, and returns whether it must be bound again. */
  public boolean noteWindows() {
    boolean isNews = orderUse == InputOrder.Use.VIEW;
    orderUse = isNews ? InputOrder.Use.WINDOWED_VIEW : orderUse;
    return isNews;
  }

  public Subqueries subqueries() {
    return subqueries;
  }

  public Typing typing() {
    return typing;
  }

  public CatalogTerms catalogTerms() {
    return catalogTerms;
  }

  /** Returns the relations that the statement's own text has read or called so far. */
  public List<Relation> named() {
    return List.copyOf(named.values());
  }

  public Relation relation(QualifiedNameContext written) {
    Relation relation = find(written);
    noteUsed(relation);
    return relation;
  }

  /** Notes that the statement reads a relation's rows, or calls a function. */
  public void noteUsed(Relation relation) {
    if (!inputs.isInsideView()) {
      named.put(relation.id(), relation);
    }
  }

  /** Finds a relation without reading it. A stored text's names keep the meanings that they had. */
  public Relation find(QualifiedNameContext written) {
    List<QualifiedName> meanings = names().meanings(written);
    QualifiedName name = Names.relation(written);
    // Releases up to 0.5.0 did not tell a.b from "a.b", and their texts may still be stored.
    List<QualifiedName> spellings =
        inputs.isStored()
            ? Stream.concat(meanings.stream(), Stream.of(name.lookalike())).toList()
            : meanings;
    return spellings.stream()
        .flatMap(each -> inputs.meaningOf(each).stream())
        .findFirst()
        .flatMap(input ->
            input.relation().value() < Catalog.FIRST_USER_ID
                ? find(input.name())
                : catalog
                    .find(input.relation())
                    .filter(found -> !(found instanceof Relation.SqlFunction)))
        .or(() -> spellings.stream().flatMap(each -> find(each).stream()).findFirst())
        .orElseThrow(() ->
            name.toString().startsWith("pg_")
                    || name.schema().equals(QualifiedName.INFORMATION_SCHEMA)
                ? SqlException.unsupported("the system catalog " + name)
                : Errors.of(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist", name));
  }

  private Optional<Relation> find(QualifiedName name) {
    return catalog
        .find(name)
        .filter(found -> !(found instanceof Relation.SqlFunction))
        .filter(
            _ -> outlook.only().isEmpty() || inputs.isInsideView() || outlook.only().contains(name))
        .or(() -> catalogTerms.relation(name));
  }

  /** Finds a relation whose rows the statement may read. */
  public Relation readable(QualifiedNameContext written) {
    Relation relation = relation(written);
    if (relation.isSink()) {
      throw Errors.of(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is a sink", relation.name());
    }
    if (relation instanceof Relation.View view && view.isIndex()) {
      throw Errors.of(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is an index", relation.name());
    }
    if (SlotOptions.areIn(relation)) {
      throw Errors.of(
          SqlState.WRONG_OBJECT_TYPE,
          "source \"%s\" has no rows of its own: CREATE TABLE ... FROM SOURCE and read that",
          relation.name());
    }
    if (relation instanceof Relation.Source && !readsSources && !Upserts.feed(relation)) {
      throw Errors.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "selecting from the source \"%s\" is not supported:"
              + " create a materialized view over it and query that",
          relation.name());
    }
    if (Upserts.feed(relation) && !readsSources && !catalog.hasPublishedReader(relation.id())) {
      throw Errors.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "source \"%s\" is not kept up to date, since nothing reads it: create an index or a materialized view on it",
          relation.name());
    }
    if (relation instanceof Relation.Virtual && definesView) {
      throw SqlException.unsupported(relation.name() + " in a materialized view");
    }
    return relation;
  }

  /** Remembers the name of a scalar subquery's column, which its output column takes. */
  public void nameSubquery(QueryContext query, String name) {
    subqueryNames.put(query, name);
  }

  public String nameOf(QueryContext query) {
    return requireNonNull(subqueryNames.get(query));
  }

  /** Accounts for further uses of an expression, which nested shorthands can multiply. */
  public void countCopies(Expr expr, int copies) {
    countNodes((long) Exprs.size(expr) * copies);
  }

  public void countNodes(long nodes) {
    expressionNodes += nodes;
    if (expressionNodes > StatementLimits.EXPRESSION_NODES) {
      throw StatementLimits.tooComplex(
          "it expands to more than " + StatementLimits.EXPRESSION_NODES + " terms");
    }
  }

  public void countTable() {
    if (++tables > StatementLimits.TABLES) {
      throw StatementLimits.tooComplex(
          "it has more than " + StatementLimits.TABLES + " tables and subqueries");
    }
  }
}
