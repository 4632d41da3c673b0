package io.tidemark.sql.bind;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.grammar.SqlParser;
import io.tidemark.sql.grammar.SqlParser.CommonTableContext;
import io.tidemark.sql.grammar.SqlParser.FunctionNameContext;
import io.tidemark.sql.grammar.SqlParser.JoinContext;
import io.tidemark.sql.grammar.SqlParser.NamedTableContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.TableFunctionContext;
import io.tidemark.sql.grammar.SqlParser.TableTermContext;
import io.tidemark.sql.grammar.SqlParser.TargetContext;
import io.tidemark.types.Column;
import io.tidemark.types.text.Identifiers;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Writes parts of a stored text so that they mean today, under some path, what they meant then. */
public record CurrentText(Catalog catalog, List<String> path, Definition definition) {
  public static String full(QualifiedName name) {
    return Identifiers.quoted(name.schema()) + "." + Identifiers.quoted(name.name());
  }

  /** Returns a part of {@code source}, with today's names of the relations and functions in it. */
  public String of(ParserRuleContext part, String source) {
    Set<String> common =
        Trees.findAllRuleNodes(part, SqlParser.RULE_commonTable).stream()
            .map(table -> ((CommonTableContext) table).name().getText())
            .collect(Collectors.toSet());
    boolean takesAllColumns =
        Trees.getDescendants(part).stream()
            .anyMatch(node ->
                (node instanceof TargetContext target && target.expression() == null)
                    || (node instanceof JoinContext join && join.natural != null));
    StringBuilder text = new StringBuilder();
    int done = part.getStart().getStartIndex();
    for (ParseTree node : Trees.findAllRuleNodes(part, SqlParser.RULE_qualifiedName)) {
      QualifiedNameContext written = (QualifiedNameContext) node;
      Optional<String> now =
          inputOf(written)
              .filter(_ -> !common.contains(written.getText()))
              .flatMap(input -> replacement(written, input, takesAllColumns));
      if (now.isPresent()) {
        text.append(source, done, written.getStart().getStartIndex()).append(now.get());
        done = written.getStop().getStopIndex() + 1;
      }
    }
    return text.append(source, done, part.getStop().getStopIndex() + 1).toString();
  }

  private Optional<Definition.Input> inputOf(QualifiedNameContext written) {
    ParserRuleContext place = written.getParent();
    boolean calls = place instanceof FunctionNameContext;
    if (!(calls
        || place instanceof NamedTableContext
        || place instanceof TableTermContext
        || isWindowedTable(written))) {
      return Optional.empty();
    }
    return Names.meanings(written, definition.path()).stream()
        .flatMap(name ->
            definition.inputs().stream()
                .filter(input ->
                    input.name().schema().equals(name.schema())
                        && (calls
                            ? input.name().name().startsWith(name.name() + "(")
                            : input.name().equals(name))))
        .findFirst();
  }

  /** Returns what must stand in place of a name, if that would not mean the same. */
  private Optional<String> replacement(
      QualifiedNameContext written, Definition.Input input, boolean takesAllColumns) {
    Relation relation = catalog.find(input.relation()).orElse(null);
    if (relation == null || relation.qualifiedName().schema().equals(QualifiedName.PG_CATALOG)) {
      return Optional.empty();
    }
    String own = Names.parts(written).getLast();
    boolean calls = relation instanceof Relation.SqlFunction;
    QualifiedName now = calls ? relation.qualifiedName().sibling(own) : relation.qualifiedName();
    String alias =
        written.getParent() instanceof NamedTableContext table && table.alias() == null
            ? " AS " + Identifiers.quoted(own)
            : "";
    List<String> present = relation.columns().stream().map(Column::name).toList();
    List<String> seen =
        input.columns().stream().map(Column::name).filter(present::contains).toList();
    if (takesAllColumns
        && written.getParent() instanceof NamedTableContext
        && !seen.equals(present)) {
      String list = seen.stream().map(Identifiers::quoted).collect(Collectors.joining(", "));
      return Optional.of("(SELECT %s FROM %s)%s".formatted(list, full(now), alias));
    }
    boolean meansTheSame =
        Names.meanings(written, path).stream()
            .filter(name ->
                calls
                    ? catalog
                        .functionsNamed(own)
                        .anyMatch(each -> each.qualifiedName().schema().equals(name.schema()))
                    : catalog.find(name).isPresent())
            .limit(1)
            .anyMatch(now::equals);
    return meansTheSame
        ? Optional.empty()
        : Optional.of(full(now) + (now.name().equals(own) ? "" : alias));
  }

  /** Returns whether a name is the whole first argument of {@code tumble} or {@code hop}. */
  private static boolean isWindowedTable(QualifiedNameContext written) {
    ParserRuleContext argument = written;
    while (argument.getParent().getChildCount() == 1) {
      argument = argument.getParent();
    }
    return argument.getParent().getParent() instanceof TableFunctionContext call
        && call.functionName().getText().matches("tumble|hop")
        && call.expressions() != null
        && call.expressions().expression(0).equals(argument);
  }
}
