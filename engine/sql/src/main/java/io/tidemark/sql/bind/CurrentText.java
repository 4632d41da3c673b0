package io.tidemark.sql.bind;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.grammar.SqlParser;
import io.tidemark.sql.grammar.SqlParser.AliasContext;
import io.tidemark.sql.grammar.SqlParser.CommonTableContext;
import io.tidemark.sql.grammar.SqlParser.FunctionNameContext;
import io.tidemark.sql.grammar.SqlParser.JoinContext;
import io.tidemark.sql.grammar.SqlParser.NameContext;
import io.tidemark.sql.grammar.SqlParser.NamedTableContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.grammar.SqlParser.TableFunctionContext;
import io.tidemark.sql.grammar.SqlParser.TableTermContext;
import io.tidemark.sql.grammar.SqlParser.TargetContext;
import io.tidemark.sql.grammar.SqlParser.WholeRowContext;
import io.tidemark.types.Column;
import io.tidemark.types.text.Identifiers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Writes parts of a stored text so that they mean today, under some path, what they meant then. */
public record CurrentText(
    Catalog catalog, List<String> path, Definition definition, WrittenCalls calls) {
  /** Goes by the names of calls alone, if the text could not be bound. */
  public CurrentText(
      Catalog catalog,
      List<String> path,
      Definition definition,
      Optional<WrittenTimes.Findings> found) {
    this(
        catalog,
        path,
        definition,
        found.map(WrittenTimes.Findings::calls).orElseGet(WrittenCalls::new));
  }

  public static String full(QualifiedName name) {
    return name.quoted();
  }

  /**
   * Returns a part of {@code source}, with today's names of the relations and functions in it.
   *
   * @param others edits of what is no name
   */
  public String of(ParserRuleContext part, String source, List<TextEdit> others) {
    Predicate<String> couldRead = columnsWithinReach(part);
    List<QualifiedNameContext> names =
        Trees.findAllRuleNodes(part, SqlParser.RULE_qualifiedName).stream()
            .map(QualifiedNameContext.class::cast)
            .toList();
    ItemNames items =
        new ItemNames(
            part, written -> inputOf(written).map(input -> input.name().schema()).orElse(null));
    List<TextEdit> all = new ArrayList<>();
    for (QualifiedNameContext written : names) {
      all.addAll(
          inputOf(written)
              .map(input -> replacement(written, input, couldRead, items))
              .orElseGet(() -> shadowedBuiltIn(written).stream().toList()));
    }
    names.forEach(written -> items.qualifierOf(written, calls).ifPresent(all::add));
    names.forEach(written -> all.addAll(castsAgainstOverloads(written)));
    all.addAll(others);
    return TextEdit.apply(all, part, source);
  }

  private List<TextEdit> castsAgainstOverloads(QualifiedNameContext written) {
    return written.getParent() instanceof FunctionNameContext
            && catalog.functionsNamed(Names.parts(written).getLast()).count() > 1
        ? calls.of(written).map(WrittenCalls.Callee::casts).orElse(List.of())
        : List.of();
  }

  /** Returns a test for the names of the columns that a text would read if a relation had them. */
  private static Predicate<String> columnsWithinReach(ParserRuleContext part) {
    Set<String> named = new HashSet<>();
    for (ParseTree node : Trees.getDescendants(part)) {
      if ((node instanceof TargetContext target && target.expression() == null)
          || (node instanceof JoinContext join && join.natural != null)
          || node instanceof WholeRowContext
          || node instanceof TableTermContext) {
        return _ -> true;
      }
      if (node instanceof NameContext) {
        named.add(node.getText());
      }
    }
    return named::contains;
  }

  /** A WITH query hides a relation in the WITH queries after it, and in the query that has them. */
  private static boolean isCommonTable(QualifiedNameContext written) {
    if (!written.label().isEmpty() || written.getParent() instanceof FunctionNameContext) {
      return false;
    }
    for (ParserRuleContext inner = written; inner.getParent() != null; inner = inner.getParent()) {
      if (inner.getParent() instanceof QueryContext query) {
        for (CommonTableContext table : query.commonTable()) {
          if (table.equals(inner) && query.recursive == null) {
            break;
          }
          if (table.name().getText().equals(written.getText())) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Returns whether a name in FROM is hidden by an alias. */
  static boolean hasAlias(QualifiedNameContext written) {
    return itemOf(written).map(item -> item.getRuleContext(AliasContext.class, 0)).isPresent();
  }

  /** Returns the item of FROM that has the rows of a relation, if a name stands for such a one. */
  private static Optional<ParserRuleContext> itemOf(QualifiedNameContext written) {
    return written.getParent() instanceof NamedTableContext table
        ? Optional.of(table)
        : windowsOver(written);
  }

  private Optional<Definition.Input> inputOf(QualifiedNameContext written) {
    ParserRuleContext place = written.getParent();
    boolean isCall = place instanceof FunctionNameContext;
    if (isCall && calls.of(written).isPresent()) {
      return calls.of(written).map(WrittenCalls.Callee::function).flatMap(definition::input);
    } else if (isCommonTable(written)
        || !(isCall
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
                        && (isCall
                            ? input.name().name().startsWith(name.name() + "(")
                            : input.name().equals(name))))
        .findFirst();
  }

  /** Returns what must stand in place of a name, if that would not mean the same. */
  private List<TextEdit> replacement(
      QualifiedNameContext written,
      Definition.Input input,
      Predicate<String> couldRead,
      ItemNames items) {
    Relation relation = catalog.find(input.relation()).orElse(null);
    if (relation == null || relation.qualifiedName().schema().equals(QualifiedName.PG_CATALOG)) {
      return List.of();
    }
    String own = Names.parts(written).getLast();
    boolean isCall = relation instanceof Relation.SqlFunction;
    QualifiedName now = isCall ? relation.qualifiedName().sibling(own) : relation.qualifiedName();
    WrittenCalls.Item item = new WrittenCalls.Item(input.name().schema(), own);
    Optional<ParserRuleContext> bare = itemOf(written).filter(_ -> !hasAlias(written));
    List<String> present = relation.columns().stream().map(Column::name).toList();
    List<String> seen =
        input.columns().stream().map(Column::name).filter(present::contains).toList();
    if (present.stream()
        .anyMatch(name -> seen.indexOf(name) != present.indexOf(name) && couldRead.test(name))) {
      String list = seen.stream().map(Identifiers::quoted).collect(Collectors.joining(", "));
      String asSeen = "SELECT %s FROM %s".formatted(list, full(now));
      if (written.getParent() instanceof TableTermContext term) {
        return List.of(new TextEdit(term, asSeen));
      }
      if (written.getParent() instanceof NamedTableContext table) {
        String alias = bare.map(_ -> " AS " + Identifiers.quoted(items.aliasOf(item))).orElse("");
        return List.of(
            new TextEdit(table.getStart(), written.getStop(), "(" + asSeen + ")" + alias));
      }
    }
    List<TextEdit> edits = new ArrayList<>();
    if (!isFoundAs(written, now, isCall)) {
      edits.add(new TextEdit(written, full(now)));
    }
    if (bare.isPresent()
        && !now.equals(new QualifiedName(input.name().schema(), own))
        && !items.aliasOf(item).equals(now.name())) {
      int end = bare.get().getStop().getStopIndex() + 1;
      edits.add(new TextEdit(end, end, " AS " + Identifiers.quoted(items.aliasOf(item))));
    }
    return edits;
  }

  /** Returns whether a name means a certain relation or function under the path. */
  private boolean isFoundAs(QualifiedNameContext written, QualifiedName now, boolean isCall) {
    if (isCall && written.label().isEmpty() && !Names.beforeCatalog(definition.path()).isEmpty()) {
      // It may have hidden a built-in function, which would hide it under another path.
      return false;
    }
    return Names.meanings(written, path).stream()
        .filter(name ->
            isCall
                ? catalog
                    .functionsNamed(now.name())
                    .anyMatch(each -> each.qualifiedName().schema().equals(name.schema()))
                : catalog.find(name).isPresent())
        .limit(1)
        .anyMatch(now::equals);
  }

  /** Keeps a function that has been created since from capturing the call of a built-in one. */
  private Optional<TextEdit> shadowedBuiltIn(QualifiedNameContext written) {
    String name = written.getText();
    return written.getParent() instanceof FunctionNameContext
            && written.label().isEmpty()
            && catalog.functionsNamed(name).findAny().isPresent()
        ? Optional.of(
            new TextEdit(written, full(new QualifiedName(QualifiedName.PG_CATALOG, name))))
        : Optional.empty();
  }

  static boolean isWindowedTable(QualifiedNameContext written) {
    return windowsOver(written).isPresent();
  }

  /** Returns the call of {@code tumble} or {@code hop} whose whole first argument is a name. */
  private static Optional<ParserRuleContext> windowsOver(QualifiedNameContext written) {
    ParserRuleContext argument = written;
    while (argument.getParent().getChildCount() == 1) {
      argument = argument.getParent();
    }
    return argument.getParent().getParent() instanceof TableFunctionContext call
            && call.functionName().getText().matches("tumble|hop")
            && call.expressions() != null
            && call.expressions().expression(0).equals(argument)
        ? Optional.of(call)
        : Optional.empty();
  }
}
