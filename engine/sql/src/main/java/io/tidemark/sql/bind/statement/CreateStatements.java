package io.tidemark.sql.bind.statement;

import static io.tidemark.sql.bind.CurrentText.full;
import static io.tidemark.sql.bind.TextEdit.literal;

import io.tidemark.plan.Expr;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.catalog.ViewPurpose;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.ddl.WrittenOptions;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.sql.bind.CurrentText;
import io.tidemark.sql.bind.Descriptions;
import io.tidemark.sql.bind.FunctionText;
import io.tidemark.sql.bind.TextEdit;
import io.tidemark.sql.bind.WrittenTimes;
import io.tidemark.sql.grammar.SqlParser.CreateFunctionContext;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.sql.grammar.SqlParser.FunctionDefinitionContext;
import io.tidemark.sql.grammar.SqlParser.NameListContext;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlException;
import io.tidemark.types.TypeNames;
import io.tidemark.types.text.Identifiers;
import io.tidemark.types.text.Zone;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Writes the statement that would create a relation as it is now, in a session of any path and time
 * zone. A stored text may have names and options that have changed since.
 */
record CreateStatements(Catalog catalog) {
  String of(Relation relation) {
    String head =
        "CREATE %s %s"
            .formatted(ObjectKind.of(relation).keywords(), full(relation.qualifiedName()));
    return switch (relation) {
      case Relation.Table table ->
          head
              + elements(
                  table,
                  table.notNull(),
                  key(table, table.primaryKey())
                      .map(key -> "CONSTRAINT " + Identifiers.quoted(table.keyName()) + " " + key));
      case Relation.SourceTable table ->
          "%s FROM SOURCE %s (REFERENCE %s.%s)"
              .formatted(
                  head,
                  full(catalog.get(table.source()).qualifiedName()),
                  Identifiers.quoted(table.upstreamSchema()),
                  Identifiers.quoted(table.upstreamName()));
      case Relation.Source source when SlotOptions.areIn(source) ->
          head + with(WrittenOptions.of(source));
      case Relation.Source source ->
          head
              + elements(
                  source,
                  List.of(),
                  Stream.concat(key(source, source.primaryKey()), watermark(source)))
              + with(WrittenOptions.of(source));
      case Relation.View view ->
          switch (view.purpose()) {
            case ViewPurpose.Materialized _ ->
                head
                    + query(view, with(optionsOf(view)))
                    + (ViewOptions.emitOnClose(view.options()) ? " EMIT ON WINDOW CLOSE" : "");
            case ViewPurpose.Sending _ -> head + " FROM " + input(view) + with(view.options());
            case ViewPurpose.Index(List<SortKey> key) ->
                "CREATE INDEX %s ON %s (%s)"
                    .formatted(
                        Identifiers.quoted(view.qualifiedName().name()),
                        input(view),
                        key.stream()
                            .map(part -> column(view, part.column()) + Descriptions.direction(part))
                            .collect(Collectors.joining(", ")));
          };
      case Relation.PlainView view -> head + query(view, "");
      case Relation.SqlFunction function ->
          "CREATE FUNCTION "
              + full(function.qualifiedName().sibling(function.bareName()))
              + definitionOf(function);
      case Relation.Virtual _ ->
          throw new InvariantViolation("no statement creates " + relation.name());
    };
  }

  /** Writes some options, but no secret ones. */
  static String with(Map<String, String> options) {
    Map<String, String> shown = SecretOptions.others(options);
    return shown.isEmpty()
        ? ""
        : shown.entrySet().stream()
            .map(each -> each.getKey() + " = " + literal(each.getValue()))
            .collect(Collectors.joining(", ", " WITH (", ")"));
  }

  private static String elements(
      Relation relation, List<Integer> notNull, Stream<String> constraints) {
    Stream<String> columns =
        IntStream.range(0, relation.columns().size())
            .mapToObj(i ->
                column(relation, i)
                    + " "
                    + TypeNames.declared(relation.types().get(i))
                    + (notNull.contains(i) ? " NOT NULL" : "")
                    + defaultOf(relation, i));
    return Stream.concat(columns, constraints).collect(Collectors.joining(", ", " (", ")"));
  }

  private static String defaultOf(Relation relation, int column) {
    ColumnDefault found =
        relation.defaults().stream().filter(each -> each.column() == column).findAny().orElse(null);
    if (found == null || found.value() instanceof Expr.Literal) {
      return found != null && found.value() instanceof Expr.Literal(String text, _) && text != null
          ? " DEFAULT " + literal(text)
          : "";
    }
    return " DEFAULT "
        + found
            .computation()
            .orElseThrow(() ->
                SqlException.unsupported(
                    "showing a computed DEFAULT that an earlier release has stored"));
  }

  private static Stream<String> key(Relation relation, List<Integer> key) {
    return key.isEmpty()
        ? Stream.empty()
        : Stream.of(
            key.stream()
                .map(i -> column(relation, i))
                .collect(Collectors.joining(", ", "PRIMARY KEY (", ")")));
  }

  private static Stream<String> watermark(Relation.Source source) {
    return Optional.ofNullable(Watermark.of(source)).stream()
        .map(mark ->
            "WATERMARK FOR %s AS %1$s".formatted(column(source, mark.column()))
                + (mark.delayMicros() == 0
                    ? ""
                    : " - INTERVAL '%s seconds'"
                        .formatted(
                            BigDecimal.valueOf(mark.delayMicros(), 6)
                                .stripTrailingZeros()
                                .toPlainString())));
  }

  private String query(Relation.Derived view, String options) {
    DefinitionContext create = Replacements.parse(view.definition());
    NameListContext names = create.getRuleContext(NameListContext.class, 0);
    return (names == null ? "" : " " + ScriptParser.sourceOf(names, view.definition().sql()))
        + options
        + " AS "
        + current(ViewBinder.queryOf(create), view.definition().sql(), view, fixedTimes(view));
  }

  /** Names the zone, unless that is UTC and changes nothing. */
  private Map<String, String> optionsOf(Relation.View view) {
    Map<String, String> options = new TreeMap<>(ViewOptions.written(view.options()));
    String zone = view.definition().timeZone();
    if (!zone.equals(Zone.UTC.name())
        || StoredTimes.of(view, catalog).map(WrittenTimes.Findings::usesZone).orElse(true)) {
      options.put(ViewBinder.TIME_ZONE, zone);
    }
    return options;
  }

  private String definitionOf(Relation.SqlFunction function) {
    String sql = function.definition().sql();
    FunctionDefinitionContext definition =
        ((CreateFunctionContext) Replacements.parse(function.definition())).functionDefinition();
    FunctionText body = FunctionText.of(definition);
    String quoted = body.quoted();
    if (quoted == null) {
      return current(definition, sql, function, fixedTimes(function));
    }
    // Its constants are read for each call, but its names only once.
    String select = "SELECT " + current(body.expression(), quoted, function, List.of());
    return TextEdit.apply(
        definition.functionOption().stream()
            .filter(option -> option.body != null)
            .map(option -> new TextEdit(option, "AS " + literal(select)))
            .toList(),
        definition,
        sql);
  }

  private List<TextEdit> fixedTimes(Relation.Derived relation) {
    return StoredTimes.of(relation, catalog).map(WrittenTimes.Findings::fixed).orElse(List.of());
  }

  private String current(
      ParserRuleContext part, String source, Relation.Derived relation, List<TextEdit> times) {
    return new CurrentText(
            catalog, List.of(), relation.definition(), StoredTimes.of(relation, catalog))
        .of(part, source, times);
  }

  private String input(Relation.View view) {
    return full(catalog.get(view.reads().first()).qualifiedName());
  }

  private static String column(Relation relation, int position) {
    return Identifiers.quoted(relation.columns().get(position).name());
  }
}
