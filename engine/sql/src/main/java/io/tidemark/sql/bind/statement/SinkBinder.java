package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.grammar.SqlParser.AlterSinkContext;
import io.tidemark.sql.grammar.SqlParser.CreateSinkContext;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.TypeNames;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Binds CREATE SINK and ALTER SINK. */
final class SinkBinder {
  /** Those that change neither the records nor their topic. */
  private static final Pattern ALTERABLE_OPTION =
      Pattern.compile(
          "brokers|security_protocol|(sasl|ssl)_.*|registry.*|max_backlog|compression|shared_topic");

  private SinkBinder() {}

  static Statement bind(CreateSinkContext create, Binding binding) {
    QualifiedName name = binding.names().toCreate(create.sink);
    QualifiedName written = binding.names().toChange(create.input);
    Relation input = binding.readable(create.input);
    if (input instanceof Relation.PlainView || input instanceof Relation.Virtual) {
      throw Errors.of(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot create a sink from \"%s\", which is not a table, source or materialized view",
          input.name());
    }
    Sink sink = new Sink(name.toString(), input.columns(), Options.of(create.withOptions()));
    if (!sink.options().containsKey(Sink.CONNECTOR)) {
      throw Errors.of(SqlState.INVALID_PARAMETER_VALUE, "option \"connector\" is required");
    }
    sink.check();
    return new Statement.Create(
        viewOf(binding.headerFor(name), sink, input, written), create.ifNotExists() != null, false);
  }

  static Statement bind(AlterSinkContext alter, Binding binding) {
    Catalog catalog = binding.catalog();
    QualifiedName name = binding.names().toChange(alter.qualifiedName());
    var verb = Statement.AlterSink.Action.valueOf(alter.verb.getText().toUpperCase(Locale.ROOT));
    Map<String, String> changes = Options.of(alter.option());
    if (changes.isEmpty()) {
      return new Statement.AlterSink(name, verb, changes, null);
    }
    Relation found =
        catalog
            .find(name)
            .orElseThrow(
                () -> Errors.of(SqlState.UNDEFINED_TABLE, "sink \"%s\" does not exist", name));
    binding.authorizer().requireOwner(found);
    ObjectKind.SINK.require(found);
    for (String option : changes.keySet()) {
      if (!ALTERABLE_OPTION.matcher(option).matches()) {
        throw SqlException.unsupported("changing the option " + option + " of a sink");
      }
    }
    Relation.View sink = (Relation.View) found;
    Sink.of(sink).changed(changes).check();
    return new Statement.AlterSink(name, verb, changes, sink);
  }

  /** Any other sink sends what it has before it goes, or shows why it has stopped. */
  static void warnOfPaused(Statement.Drop drop, Binding binding) {
    Catalog catalog = binding.catalog();
    Set<RelationId> named =
        drop.names().stream()
            .flatMap(name -> catalog.find(name).stream())
            .map(Relation::id)
            .collect(Collectors.toSet());
    for (Relation relation : catalog.withDependents(named)) {
      if (relation.isSink()
          && Sink.of(relation).isPaused()
          && (drop.cascade() || named.contains(relation.id()))) {
        binding
            .warnings()
            .add(
                Errors.of(
                    SqlState.WARNING,
                    "sink \"%s\" is paused, so the changes that it has not sent are discarded",
                    relation.name()));
      }
    }
  }

  /** Returns a sink over the next version of its input. It keeps its columns. */
  static Relation bindAgain(Relation.View sink, Catalog catalog) {
    Definition.Input input = sink.definition().inputs().getFirst();
    return viewOf(sink.header(), Sink.of(sink), catalog.get(input.relation()), input.name());
  }

  private static Relation.View viewOf(
      RelationHeader header, Sink sink, Relation input, QualifiedName written) {
    List<Expr> outputs = sink.columns().stream().map(column -> columnOf(input, column)).toList();
    // The statement's text is not kept, since it may hold secrets.
    Definition definition =
        new Definition("", List.of(new Definition.Input(input.id(), written, sink.columns())));
    return new Relation.View(
        DefinitionBinder.UNASSIGNED,
        header,
        sink.columns(),
        definition,
        new Rel.Project(new Rel.Scan(input.id(), input.types()), outputs),
        sink.options(),
        sink.sending());
  }

  private static Expr columnOf(Relation input, Column column) {
    int position = Names.position(input, column.name());
    if (!input.columns().get(position).equals(column)) {
      throw Errors.of(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" must keep the type %s",
          column.name(),
          TypeNames.of(column.type()));
    }
    return new Expr.ColumnRef(position, column.type());
  }
}
