package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.grammar.SqlParser.CopyContext;
import io.tidemark.sql.grammar.SqlParser.CopyOptionContext;
import io.tidemark.sql.grammar.SqlParser.LegacyCopyOptionContext;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Map;

/** Binds COPY. The older forms of options get the names and values of the newer. */
final class CopyBinder {
  private CopyBinder() {}

  static Statement bind(CopyContext copy, String script, Binding binding) {
    if (copy.STRING() != null
        && (copy.program != null
            || copy.subscribe() != null
            || !copy.STRING().getText().contains("://"))) {
      throw SqlException.unsupported(
          "COPY with a file or program on the server, except Parquet at an s3:// or file:// URL,");
    }
    Map<String, String> options = options(copy);
    boolean reads = copy.direction.getText().equals("to");
    if (copy.qualifiedName() == null) {
      if (!reads) {
        throw Errors.syntax("syntax error at or near \"FROM\"");
      }
      return copy.query() == null
          ? SubscribeBinder.bind(copy.subscribe(), script, binding, options)
          : new Statement.CopyOut(StatementBinder.query(copy.query(), binding), options);
    }
    if (reads) {
      Relation relation = binding.readable(copy.qualifiedName());
      if (relation instanceof Relation.PlainView) {
        throw Errors.of(
            SqlState.WRONG_OBJECT_TYPE,
            "cannot copy from view \"%s\"; use COPY (SELECT ...) TO",
            relation.name());
      }
      List<ColumnRef> columns = binding.ids().next(relation.types());
      List<OutputColumn> all = OutputColumn.of(relation, columns);
      List<OutputColumn> outputs =
          Names.positions(relation, copy.nameList()).stream().map(all::get).toList();
      BoundQuery query = new BoundQuery(new LogicalNode.Scan(relation.id(), columns), outputs);
      return new Statement.CopyOut(StatementBinder.planned(query), options);
    }
    Relation.Table table = WriteBinder.table(copy.qualifiedName(), binding);
    return new Statement.CopyIn(table.id(), Names.positions(table, copy.nameList()), options);
  }

  private static Map<String, String> options(CopyContext copy) {
    Options options = new Options();
    if (copy.STRING() != null) {
      options.add(BackupDefinition.URL, copy.STRING().getText());
    }
    if (copy.binary != null) {
      options.add("format", "binary");
    }
    for (CopyOptionContext option : copy.copyOption()) {
      String name = option.label().getText();
      if (option.star != null || option.nameList() != null) {
        throw SqlException.unsupported("the COPY option " + name);
      }
      if (name.equals(BackupDefinition.URL)) {
        throw Errors.syntax("the URL of COPY follows FROM or TO");
      }
      options.add(name, option.optionValue() == null ? "true" : option.optionValue().getText());
    }
    for (LegacyCopyOptionContext option : copy.legacyCopyOption()) {
      String key = option.key.getText();
      switch (key) {
        case "csv", "binary" -> options.add("format", key);
        case "header" -> options.add(key, "true");
        default -> options.add(key, option.STRING().getText());
      }
    }
    return options.toMap();
  }
}
