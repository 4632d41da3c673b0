package io.tidemark.sql.bind.statement;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.TypeBinder;
import io.tidemark.sql.grammar.SqlParser.NewTypeContext;
import io.tidemark.sql.grammar.SqlParser.WidenColumnsContext;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Widenings;
import java.util.ArrayList;
import java.util.List;

/** Binds ALTER COLUMN … TYPE, to a transaction that also replaces all that reads the source. */
final class WideningBinder {
  private WideningBinder() {}

  static Statement bind(WidenColumnsContext alter, Binding binding) {
    ObjectKind kind = DefinitionBinder.kindOf(alter.kind);
    Statement nothing = new SessionStatement.Nothing("ALTER " + kind.keywords());
    Catalog catalog = binding.catalog();
    QualifiedName name = binding.names().existing(alter.qualifiedName());
    if (alter.exists != null && catalog.find(name).isEmpty()) {
      return nothing;
    }
    var _ = binding.names().toChange(alter.qualifiedName());
    Relation relation = binding.relation(alter.qualifiedName());
    binding.authorizer().requireOwner(relation);
    kind.require(relation);
    if (!(relation instanceof Relation.Source || relation instanceof Relation.SourceTable)) {
      throw Errors.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "only the columns of a source, or of a table from a source, can change their types");
    }
    List<Column> columns = new ArrayList<>(relation.columns());
    alter.newType().forEach(change -> widen(columns, change, name.toString()));
    if (columns.equals(relation.columns())) {
      return nothing;
    }
    if (relation instanceof Relation.SourceTable table) {
      return withReaders(table, table.withColumns(List.copyOf(columns)), catalog);
    }
    Relation.Source source = (Relation.Source) relation;
    List<ColumnDefault> defaults =
        source.defaults().stream()
            .map(each -> each.widenedTo(columns.get(each.column()).type()))
            .toList();
    return withReaders(source, source.widened(List.copyOf(columns), defaults), catalog);
  }

  private static void widen(List<Column> columns, NewTypeContext change, String source) {
    if (!change.word.getText().equals("type")) {
      throw Errors.syntax("expected TYPE or SET DATA TYPE after the column's name");
    }
    String name = change.name().getText();
    int position = columns.stream().map(Column::name).toList().indexOf(name);
    if (position < 0) {
      throw Errors.of(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist",
          name,
          source);
    }
    SqlType old = columns.get(position).type();
    SqlType type = TypeBinder.bind(change.type());
    if (!Widenings.holds(type, old)) {
      throw Errors.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "column \"%s\" cannot change from %s to %s, but only to a larger integer, to more digits with the same scale, or to longer text; for another type, create a source with it and move the views there",
          name,
          TypeNames.declared(old),
          TypeNames.declared(type));
    }
    columns.set(position, new Column(name, type));
  }

  private static Statement.Ddl withReaders(Relation old, Relation wide, Catalog seen) {
    // A build may have been refused since this catalog's epoch, so only the commit minds builds.
    List<Relation> dependents = seen.withDependents(old.id()).stream().skip(1).toList();
    Catalog catalog =
        seen.removing(dependents.stream().filter(Relation::building).map(Relation::id).toList());
    List<Relation> readers = dependents.stream().filter(each -> !each.building()).toList();
    List<RelationId> ids = readers.stream().map(Relation::id).toList();
    Statement.Ddl widen = new Statement.WidenColumns(wide, old.columns(), ids, List.of());
    if (readers.isEmpty()) {
      return widen;
    }
    Catalog widened = Transactions.applyAtOnce(catalog, widen, List.of());
    List<Relation> versions =
        Replacements.nextVersions(readers, catalog, widened.removing(ids), old, old.id());
    Statement.Ddl replace = new Statement.Replace(versions, ids, false, false, true, true);
    Catalog replaced = Transactions.applyAtOnce(widened, replace, List.of());
    return new Statement.Steps(
        0,
        List.of(
            Transactions.step(catalog, widen, widened),
            Transactions.step(widened, replace, replaced)),
        false);
  }
}
