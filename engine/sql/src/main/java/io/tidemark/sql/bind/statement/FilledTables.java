package io.tidemark.sql.bind.statement;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundStatement;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Parameters;
import io.tidemark.sql.grammar.SqlParser.CreateTableAsContext;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.CatalogType;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.List;

/** Binds CREATE TABLE AS, to an INSERT that its transaction runs right after the table's CREATE. */
final class FilledTables {
  private FilledTables() {}

  static BoundStatement bind(CreateTableAsContext written, Binding binding, Parameters parameters) {
    Statement.Query rows = StatementBinder.query(written.query(), binding);
    List<String> names = Names.of(written.nameList());
    if (names.size() > rows.columns().size()) {
      throw Errors.syntax("too many column names were specified");
    }
    List<Column> columns = new ArrayList<>(rows.columns());
    for (int i = 0; i < names.size(); i++) {
      columns.set(i, new Column(names.get(i), columns.get(i).type()));
    }
    check(columns);
    QualifiedName name = binding.names().toCreate(written.qualifiedName());
    Catalog catalog = binding.catalog();
    DefinitionBinder.refuseCatalogName(name, catalog);
    Statement.Create create =
        new Statement.Create(
            new Relation.Table(
                DefinitionBinder.UNASSIGNED,
                binding.headerFor(name),
                List.copyOf(columns),
                List.of(),
                List.of(),
                false,
                List.of(),
                null),
            written.ifNotExists() != null,
            false);
    if (written.empty != null) {
      return new BoundStatement(create, parameters.types());
    }
    if (catalog.holderOf(name).isPresent()) {
      // The CREATE fails or does nothing in this catalog. In a later one it would lack its rows.
      return new BoundStatement(
          new SessionStatement.Nothing("CREATE TABLE AS"),
          parameters.types(),
          List.of(),
          List.of(),
          create,
          null,
          false);
    }
    Statement.Insert insert =
        new Statement.Insert(new RelationId(catalog.nextId()), rows.plan(), null);
    binding.inputs().refuseMarkedTexts();
    Effects.requireKept(binding.typing().effects(), insert);
    return new BoundStatement(
        insert,
        parameters.types(),
        binding.named(),
        List.of(),
        create,
        null,
        binding.asksForRights());
  }

  private static void check(List<Column> columns) {
    if (columns.isEmpty()) {
      throw SqlException.unsupported("a table without columns");
    }
    if (columns.size() > StatementLimits.COLUMNS) {
      throw StatementLimits.tooLarge(StatementLimits.COLUMNS, "columns");
    }
    Names.requireDistinct(columns.stream().map(Column::name).toList());
    for (Column column : columns) {
      if (CatalogType.occursIn(column.type())) {
        throw SqlException.unsupported("a column of the type " + TypeNames.of(column.type()));
      }
    }
  }
}
