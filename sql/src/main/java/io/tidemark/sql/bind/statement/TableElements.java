package io.tidemark.sql.bind.statement;

import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.TypeBinder;
import io.tidemark.sql.grammar.SqlParser.ColumnConstraintContext;
import io.tidemark.sql.grammar.SqlParser.ColumnDefinitionContext;
import io.tidemark.sql.grammar.SqlParser.TableElementContext;
import io.tidemark.sql.grammar.SqlParser.TableElementsContext;
import io.tidemark.sql.syntax.Limits;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The columns and constraints of a CREATE TABLE or CREATE SOURCE. */
final class TableElements {
  private final List<Column> columns = new ArrayList<>();
  private final SortedSet<Integer> notNull = new TreeSet<>();
  private final List<Integer> primaryKey;

  TableElements(TableElementsContext elements) {
    List<List<String>> keys = new ArrayList<>();
    for (TableElementContext element : elements.tableElement()) {
      if (element.columnDefinition() == null) {
        keys.add(Names.of(element.nameList()));
      } else {
        addColumn(element.columnDefinition(), keys);
      }
    }
    if (columns.isEmpty()) {
      throw SqlException.unsupported("a table without columns");
    }
    if (columns.size() > Limits.COLUMNS) {
      throw Limits.tooLarge(Limits.COLUMNS, "columns");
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

  private void addColumn(ColumnDefinitionContext definition, List<List<String>> keys) {
    String name = definition.name().getText();
    Set<Boolean> allowsNull = new HashSet<>();
    for (ColumnConstraintContext constraint : definition.columnConstraint()) {
      if (constraint.primaryKey != null) {
        keys.add(List.of(name));
      }
      allowsNull.add(constraint.primaryKey == null && constraint.not == null);
    }
    if (allowsNull.size() > 1) {
      throw Errors.syntax("conflicting NULL/NOT NULL declarations for column \"" + name + "\"");
    }
    if (allowsNull.contains(false)) {
      notNull.add(columns.size());
    }
    columns.add(new Column(name, TypeBinder.bind(definition.type())));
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

  /** Includes the primary key. */
  List<Integer> notNull() {
    return List.copyOf(notNull);
  }
}
