package io.tidemark.sql.bind.statement;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.grammar.SqlParser.CreateBareSourceContext;
import io.tidemark.sql.grammar.SqlParser.CreateSourceTableContext;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Map;

/** Binds a source that has no columns, and its tables. Only PostgreSQL knows their columns. */
final class SourceTableBinder {
  private SourceTableBinder() {}

  static Statement bind(CreateBareSourceContext create, Binding binding) {
    Map<String, String> options = Options.of(create.withOptions());
    Relation.Source source =
        new Relation.Source(
            DefinitionBinder.UNASSIGNED,
            binding.headerFor(binding.names().toCreate(create.qualifiedName())),
            List.of(),
            List.of(),
            options,
            false);
    if (!SlotOptions.areIn(source)) {
      throw Errors.syntax("a source needs a list of columns, unless its connector is 'postgres'");
    }
    for (String own : SlotOptions.OWN) {
      if (options.containsKey(own)) {
        throw Errors.of(SqlState.INVALID_PARAMETER_VALUE, "unknown option \"%s\"", own);
      }
    }
    return new Statement.Create(source, create.ifNotExists() != null, false);
  }

  static Statement bind(CreateSourceTableContext create, Binding binding) {
    if (!create.reference.getText().equals("reference")) {
      throw Errors.syntax("expected (REFERENCE schema.table) after the source");
    }
    Relation.Source source = DefinitionBinder.existingSource(create.source, binding);
    if (!SlotOptions.areIn(source)) {
      throw Errors.of(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a PostgreSQL source", source.name());
    }
    return new Statement.Create(
        new Relation.SourceTable(
            DefinitionBinder.UNASSIGNED,
            binding.headerFor(binding.names().toCreate(create.table)),
            List.of(),
            List.of(),
            source.id(),
            create.upstreamSchema == null ? "public" : create.upstreamSchema.getText(),
            create.upstreamName.getText(),
            false),
        create.ifNotExists() != null,
        false);
  }
}
