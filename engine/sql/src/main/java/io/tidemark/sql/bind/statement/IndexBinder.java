package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.catalog.ViewPurpose;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.TargetNames;
import io.tidemark.sql.grammar.SqlParser.CreateIndexContext;
import io.tidemark.sql.grammar.SqlParser.IndexKeyContext;
import io.tidemark.sql.syntax.Lexer;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Binds CREATE INDEX. */
final class IndexBinder {
  private IndexBinder() {}

  static Relation.View bind(CreateIndexContext create, String sql, Binding binding) {
    if (create.method != null && !create.method.getText().equals("btree")) {
      throw SqlException.unsupported("the index method " + create.method.getText());
    }
    if (create.expression() != null) {
      throw SqlException.unsupported("a partial index");
    }
    DefinitionBinder.refuseOptions(create.withOptions(), "index");
    if (!binding.names().isStored()) {
      var _ = binding.names().toChange(create.qualifiedName());
    }
    Relation base = binding.readable(create.qualifiedName());
    if ((base instanceof Relation.Source && !Upserts.feed(base))
        || base instanceof Relation.PlainView) {
      throw Errors.of(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot create an index on \"%s\", which is not a table or materialized view",
          base.name());
    }
    Map<Integer, SortKey> key = new LinkedHashMap<>();
    for (IndexKeyContext written : create.indexKey()) {
      if (written.name() == null) {
        throw SqlException.unsupported("an index on an expression");
      }
      int column = Names.position(base, written.name().getText());
      boolean descending = written.descending != null;
      boolean nullsFirst =
          written.nulls == null ? descending : written.nulls.getText().equals("first");
      key.putIfAbsent(column, new SortKey(column, descending, nullsFirst));
    }
    QualifiedName name =
        create.index != null
            ? TargetNames.outsideSystemSchemas(base.qualifiedName().sibling(create.index.getText()))
            : nameFor(base, create, binding);
    QualifiedName written = binding.inputs().nameOf(base);
    Definition definition =
        new Definition(
            sql,
            List.of(new Definition.Input(base.id(), written, base.columns())),
            "",
            binding.inputs().path());
    return new Relation.View(
        DefinitionBinder.UNASSIGNED,
        base.header().withName(name),
        base.columns(),
        definition,
        new Rel.Scan(base.id(), base.types()),
        Map.of(),
        new ViewPurpose.Index(List.copyOf(key.values())));
  }

  /** Chooses a name as PostgreSQL does: {@code orders_seller_id_idx}, then {@code ..._idx1}. */
  private static QualifiedName nameFor(Relation base, CreateIndexContext create, Binding binding) {
    String stem =
        create.indexKey().stream()
            .map(key -> key.name().getText())
            .collect(Collectors.joining("_", base.qualifiedName().name() + "_", ""));
    for (int attempt = 0; ; attempt++) {
      String suffix = "_idx" + (attempt == 0 ? "" : attempt);
      QualifiedName name =
          base.qualifiedName().sibling(Lexer.truncate(stem, suffix.length()) + suffix);
      if (binding.catalog().relations().noneMatch(other -> other.qualifiedName().equals(name))) {
        return name;
      }
    }
  }
}
