package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.FieldNames;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.grammar.SqlParser.AddColumnContext;
import io.tidemark.sql.grammar.SqlParser.AddColumnsContext;
import io.tidemark.sql.grammar.SqlParser.AddKeyContext;
import io.tidemark.sql.grammar.SqlParser.ColumnDefinitionContext;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds ADD COLUMN and ADD PRIMARY KEY. */
final class AlterBinder {
  private AlterBinder() {}

  static Statement bind(AddColumnsContext alter, ObjectKind kind, Binding binding) {
    Statement nothing = new SessionStatement.Nothing("ALTER " + kind.keywords());
    QualifiedName name = binding.names().existing(alter.qualifiedName());
    if (alter.exists != null && binding.catalog().find(name).isEmpty()) {
      return nothing;
    }
    var _ = binding.names().toChange(alter.qualifiedName());
    Relation relation = binding.relation(alter.qualifiedName());
    binding.authorizer().requireOwner(relation);
    kind.require(relation);
    if (relation instanceof Relation.SourceTable || SlotOptions.areIn(relation)) {
      throw Errors.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the columns of \"%s\" come from PostgreSQL: create another table from the source",
          name);
    }
    if (relation instanceof Relation.Virtual) {
      throw Errors.of(SqlState.INSUFFICIENT_PRIVILEGE, "\"%s\" is a system table", name);
    }
    Set<String> names =
        relation.columns().stream()
            .map(Column::name)
            .collect(Collectors.toCollection(HashSet::new));
    List<ColumnDefinitionContext> added = new ArrayList<>();
    for (AddColumnContext each : alter.addColumn()) {
      String column = each.columnDefinition().name().getText();
      if (names.add(column)) {
        refuseRivalColumn(relation, column);
        added.add(each.columnDefinition());
      } else if (each.ifNotExists() == null) {
        throw Errors.of(
            SqlState.DUPLICATE_COLUMN,
            "column \"%s\" of relation \"%s\" already exists",
            column,
            name);
      }
    }
    return added.isEmpty()
        ? nothing
        : new Statement.AddColumns(
            widened(relation, new TableElements(relation, added, binding)),
            relation.columns().size());
  }

  static Statement bind(AddKeyContext alter, Binding binding) {
    var _ = binding.names().toChange(alter.qualifiedName());
    Relation relation = binding.find(alter.qualifiedName());
    binding.authorizer().requireOwner(relation);
    ObjectKind.TABLE.require(relation);
    if (relation instanceof Relation.Table table && !table.primaryKey().isEmpty()) {
      throw Errors.of(SqlState.INVALID_TABLE_DEFINITION, "multiple primary keys are not allowed");
    }
    return new SessionStatement.AddKey(
        relation.id(),
        Names.positions(relation, alter.nameList()),
        alter.name() == null ? null : alter.name().getText());
  }

  /** A field fills one column, so a new one of a like name could take it from existing views. */
  private static void refuseRivalColumn(Relation relation, String added) {
    if (relation instanceof Relation.Source source
        && ("kafka".equals(source.options().get("connector")) || FilePlace.isReadBy(source))) {
      for (Column column : source.columns()) {
        if (FieldNames.areAlike(column.name(), added)) {
          throw Errors.of(
              SqlState.DUPLICATE_COLUMN,
              "column \"%s\" would take fields that column \"%s\" of source \"%s\" reads: use that column, or create a source with both",
              added,
              column.name(),
              source.name());
        }
      }
    }
  }

  private static Relation widened(Relation relation, TableElements elements) {
    if (relation instanceof Relation.Source) {
      elements.fitToSource();
    }
    List<Column> columns = elements.columns();
    List<ColumnDefault> defaults = new ArrayList<>(relation.defaults());
    for (int column = relation.columns().size(); column < columns.size(); column++) {
      Expr.Literal none = new Expr.Literal(null, columns.get(column).type());
      Expr value = none;
      String written = "";
      for (ColumnDefault given : elements.defaults()) {
        value = given.column() == column ? given.value() : value;
        written = given.column() == column ? given.written() : written;
      }
      if (relation instanceof Relation.Table
          && elements.notNull().contains(column)
          && value instanceof Expr.Literal literal
          && literal.text() == null) {
        throw SqlException.unsupported("adding a NOT NULL column without a DEFAULT");
      }
      // The gateway computes any other value, at the statement's time.
      defaults.add(
          new ColumnDefault(
              column,
              value,
              value instanceof Expr.Literal literal
                  ? new Expr.Literal(literal.text(), none.type())
                  : none,
              Upserts.feed(relation),
              List.of(),
              relation instanceof Relation.Source,
              written));
    }
    if (relation instanceof Relation.Table table) {
      return table
          .with()
          .columns(columns)
          .notNull(Stream.concat(table.notNull().stream(), elements.notNull().stream()).toList())
          .building(false)
          .defaults(List.copyOf(defaults))
          .build();
    }
    return ((Relation.Source) relation).widened(columns, List.copyOf(defaults));
  }
}
