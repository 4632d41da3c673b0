package io.tidemark.sql.bind;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.grammar.SqlParser.ExpressionsContext;
import io.tidemark.sql.grammar.SqlParser.FunctionNameContext;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Which function each call of a text means, and which item of FROM each qualifier. Their names do
 * not tell, where there are overloads or namesakes.
 */
public final class WrittenCalls {
  /** By the place of the name in the text. */
  private final Map<Integer, Callee> callees = new HashMap<>();

  private final Map<Integer, Item> items = new HashMap<>();

  /** An item of FROM. It has a schema if it is a relation without an alias. */
  record Item(@Nullable String schema, String name) {}

  /**
   * What a call means.
   *
   * @param function null for a built-in one
   * @param casts give the arguments the parameters' types, so that no overload can fit better
   */
  record Callee(@Nullable RelationId function, List<TextEdit> casts) {}

  public void noteBuiltIn(FunctionNameContext name) {
    callees.put(name.getStart().getStartIndex(), new Callee(null, List.of()));
  }

  public void note(FunctionNameContext name, Relation.SqlFunction function, List<SqlType> given) {
    ExpressionsContext arguments = name.getParent().getRuleContext(ExpressionsContext.class, 0);
    List<TextEdit> casts = new ArrayList<>();
    for (int i = 0; i < given.size(); i++) {
      SqlType type = function.types().get(i);
      if (!Typing.withoutModifiers(given.get(i)).equals(Typing.withoutModifiers(type))) {
        ParserRuleContext argument = requireNonNull(arguments).expression(i);
        int start = argument.getStart().getStartIndex();
        int end = argument.getStop().getStopIndex() + 1;
        casts.add(new TextEdit(start, start, "CAST("));
        casts.add(new TextEdit(end, end, " AS %s)".formatted(withoutLength(type))));
      }
    }
    callees.put(name.getStart().getStartIndex(), new Callee(function.id(), casts));
  }

  /** A cast to "character" would keep only the first one. */
  private static String withoutLength(SqlType type) {
    return requireNonNullElse(type.element(), type).isPadded()
        ? "bpchar" + (type.element() == null ? "" : "[]")
        : TypeNames.of(type);
  }

  void noteItem(ParserRuleContext reference, Namespace.Table table) {
    items.put(reference.getStart().getStartIndex(), new Item(table.schema(), table.name()));
  }

  Optional<Item> itemOf(ParserRuleContext reference) {
    return Optional.ofNullable(items.get(reference.getStart().getStartIndex()));
  }

  Optional<Callee> of(ParserRuleContext name) {
    return Optional.ofNullable(callees.get(name.getStart().getStartIndex()));
  }
}
