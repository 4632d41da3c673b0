package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.TextEdit;
import io.tidemark.sql.bind.TypeBinder;
import io.tidemark.sql.bind.WrittenTimes;
import io.tidemark.sql.bind.query.QueryBinder;
import io.tidemark.sql.bind.scalar.Clause;
import io.tidemark.sql.grammar.SqlParser.ColumnConstraintContext;
import io.tidemark.sql.grammar.SqlParser.ColumnDefinitionContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.NameContext;
import io.tidemark.sql.grammar.SqlParser.TableElementContext;
import io.tidemark.sql.grammar.SqlParser.TableElementsContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.SessionFunctions;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns and constraints of a CREATE TABLE, CREATE SOURCE or ADD COLUMN. */
final class TableElements {
  private final List<Column> columns = new ArrayList<>();
  private final SortedSet<Integer> notNull = new TreeSet<>();
  private final List<Integer> primaryKey;

  private final List<ColumnDefault> defaults = new ArrayList<>();
  private final Binding binding;
  private @Nullable NameContext keyName;

  TableElements(TableElementsContext elements, Binding binding) {
    this.binding = binding;
    List<List<String>> keys = new ArrayList<>();
    for (TableElementContext element : elements.tableElement()) {
      if (element.nameList() != null) {
        keys.add(Names.of(element.nameList()));
        keyName = element.name();
      } else if (element.watermark() == null) {
        addColumn(element.columnDefinition(), keys);
      }
    }
    if (columns.isEmpty()) {
      throw SqlException.unsupported("a table without columns");
    }
    if (columns.size() > StatementLimits.COLUMNS) {
      throw StatementLimits.tooLarge(StatementLimits.COLUMNS, "columns");
    }
    List<String> names = columns.stream().map(Column::name).toList();
    Names.requireDistinct(names);
    if (keys.size() > 1) {
      throw Errors.of(SqlState.INVALID_TABLE_DEFINITION, "multiple primary keys are not allowed");
    }
    List<String> key = keys.isEmpty() ? List.of() : keys.getFirst();
    Names.requireDistinct(key);
    primaryKey = key.stream().map(name -> keyPosition(names, name)).toList();
    notNull.addAll(primaryKey);
  }

  /** Takes only the columns that ADD COLUMN adds to a relation, which follow its own. */
  TableElements(Relation relation, List<ColumnDefinitionContext> added, Binding binding) {
    this.binding = binding;
    primaryKey = List.of();
    columns.addAll(relation.columns());
    List<List<String>> keys = new ArrayList<>();
    added.forEach(definition -> addColumn(definition, keys));
    if (!keys.isEmpty()) {
      throw SqlException.unsupported("adding a PRIMARY KEY");
    }
    if (columns.size() > StatementLimits.COLUMNS) {
      throw StatementLimits.tooLarge(StatementLimits.COLUMNS, "columns");
    }
  }

  private void addColumn(ColumnDefinitionContext definition, List<List<String>> keys) {
    String name = definition.name().getText();
    Set<Boolean> allowsNull = new HashSet<>();
    for (ColumnConstraintContext constraint : definition.columnConstraint()) {
      if (constraint.primaryKey != null) {
        keys.add(List.of(name));
        keyName = constraint.name();
      }
      if (constraint.expression() == null) {
        allowsNull.add(constraint.primaryKey == null && constraint.not == null);
      }
    }
    if (allowsNull.size() > 1) {
      throw Errors.syntax("conflicting NULL/NOT NULL declarations for column \"" + name + "\"");
    }
    if (allowsNull.contains(false)) {
      notNull.add(columns.size());
    }
    columns.add(new Column(name, TypeBinder.bind(definition.type())));
    List<ExpressionContext> values =
        definition.columnConstraint().stream()
            .flatMap(constraint -> Stream.ofNullable(constraint.expression()))
            .toList();
    if (values.size() > 1) {
      throw Errors.syntax("multiple default values specified for column \"" + name + "\"");
    }
    for (ExpressionContext written : values) {
      WrittenTimes times = binding.typing().watchTimes();
      Expr value = binding.inputs().withOpenZone(() -> defaultOf(written));
      defaults.add(
          new ColumnDefault(columns.size() - 1, value, null)
              .writtenAs(TextEdit.apply(times.findings().fixed(), written, binding.script())));
    }
  }

  private Expr defaultOf(ExpressionContext written) {
    Expr value =
        new QueryBinder(binding)
            .expressions(Scope.ROOT.nest(Namespace.EMPTY), Clause.plain("DEFAULT expressions"))
            .bind(written);
    binding.inputs().refuseCalls("DEFAULT");
    if (Subqueries.occurIn(value)) {
      throw SqlException.unsupported("a subquery in DEFAULT");
    }
    if (Exprs.anyMatch(
        value,
        part ->
            part instanceof Expr.Parameter
                || (part instanceof Expr.Call call
                    && !call.function().equals("now")
                    && !SessionFunctions.isImmutable(call.function())))) {
      throw SqlException.unsupported("a DEFAULT that depends on anything but now()");
    }
    Expr assigned = binding.typing().assign(value, columns.getLast());
    return Exprs.anyMatch(assigned, ColumnDefault.ZONE::equals)
        ? assigned
        : ConstantFolding.fold(assigned);
  }

  /** Refuses what only tables can have. No session writes a source, so this one's zone holds. */
  void fitToSource() {
    defaults.replaceAll(each ->
        new ColumnDefault(
            each.column(), ConstantFolding.fold(each.valueIn(binding.inputs().zone())), null));
    if (!primaryKey.containsAll(notNull)) {
      throw SqlException.unsupported("NOT NULL on a column of a source");
    }
    for (ColumnDefault each : defaults) {
      if (primaryKey.contains(each.column()) || !(each.value() instanceof Expr.Literal)) {
        throw SqlException.unsupported(
            "a DEFAULT in a source that is no constant, or is for its key,");
      }
    }
  }

  List<ColumnDefault> defaults() {
    return List.copyOf(defaults);
  }

  private static int keyPosition(List<String> names, String name) {
    if (!names.contains(name)) {
      throw Errors.of(SqlState.UNDEFINED_COLUMN, "column \"%s\" named in key does not exist", name);
    }
    return names.indexOf(name);
  }

  List<Column> columns() {
    return List.copyOf(columns);
  }

  List<Integer> primaryKey() {
    return primaryKey;
  }

  /** Returns the name that CONSTRAINT gives the primary key, if any. */
  @Nullable String keyName() {
    return keyName == null ? null : keyName.getText();
  }

  /** Includes the primary key. */
  List<Integer> notNull() {
    return List.copyOf(notNull);
  }
}
