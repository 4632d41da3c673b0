package io.tidemark.sql;

import com.google.common.base.Ascii;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.sql.bind.BoundStatement;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.sql.bind.Parameters;
import io.tidemark.sql.bind.statement.StatementBinder;
import io.tidemark.sql.grammar.SqlParser.CreatePlainViewContext;
import io.tidemark.sql.grammar.SqlParser.CreateViewContext;
import io.tidemark.sql.grammar.SqlParser.NameContext;
import io.tidemark.sql.grammar.SqlParser.PrivilegeContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.StatementContext;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.antlr.v4.runtime.tree.Trees;

/** One statement with valid syntax. It is immutable, and may be bound often and on any thread. */
public final class ParsedStatement {
  private final StatementContext tree;
  private final String script;

  /** Every short query asks, and the tree would search its children. */
  private final boolean isPersonal;

  private ParsedStatement(StatementContext tree, String script) {
    this.tree = tree;
    this.script = script;
    isPersonal = tree.definition() != null || tree.showCreate() != null;
  }

  /**
   * Parses statements separated by semicolons. Empty statements are left out.
   *
   * @throws SqlException if any of them has wrong or unsupported syntax, or passes a limit
   */
  public static List<ParsedStatement> parseAll(String sql) {
    return ScriptParser.parse(sql).stream().map(tree -> new ParsedStatement(tree, sql)).toList();
  }

  /** Returns the statement as it was written, without its semicolon. */
  public String text() {
    return ScriptParser.sourceOf(tree, script);
  }

  /** Returns whether it is CREATE, ALTER, DROP or the like, which is bound to a catalog. */
  public boolean isDefinition() {
    return tree.definition() != null;
  }

  /** Returns whether what it is bound to depends on who runs it. */
  public boolean isPersonal() {
    return isPersonal;
  }

  /** Returns a definition's first words, such as DROP TABLE. */
  public String action() {
    List<String> words =
        Trees.getDescendants(tree).stream()
            .filter(TerminalNode.class::isInstance)
            .map(ParseTree::getText)
            .filter(word -> !word.equals("or") && !word.equals("replace"))
            .toList();
    int count =
        words.getFirst().matches("grant|revoke|comment")
            ? 1
            : words.get(1).matches("materialized|default") ? 3 : 2;
    return Ascii.toUpperCase(String.join(" ", words.subList(0, count))).replace(" USER", " ROLE");
  }

  /** Returns the first name that a definition writes, which is no option's value. */
  public String object() {
    return Trees.getDescendants(tree).stream()
        .filter(node ->
            (node instanceof QualifiedNameContext || node instanceof NameContext)
                && !(node.getParent() instanceof PrivilegeContext))
        .map(ParseTree::getText)
        .findFirst()
        .orElse("");
  }

  /** Returns the name of the view, if it is CREATE OR REPLACE. */
  public Optional<QualifiedName> replacedName(List<String> path) {
    try {
      return switch (tree.definition()) {
        case CreateViewContext view when view.replace != null ->
            Optional.of(Names.meanings(view.qualifiedName(), path).getFirst());
        case CreatePlainViewContext view when view.replace != null ->
            Optional.of(Names.meanings(view.qualifiedName(), path).getFirst());
        case null, default -> Optional.empty();
      };
    } catch (SqlException _) {
      // Binding will say what is wrong with the name.
      return Optional.empty();
    }
  }

  /** Binds the statement in the time zone UTC. */
  public BoundStatement bind(Catalog catalog, List<SqlType> declaredTypes) {
    return bind(catalog, declaredTypes, Zone.UTC);
  }

  /** Binds the statement for the built-in user, in the schema public. */
  public BoundStatement bind(Catalog catalog, List<SqlType> declaredTypes, Zone zone) {
    return bind(catalog, declaredTypes, Outlook.of(zone));
  }

  /**
   * Resolves names and types, and optimises the plan.
   *
   * @param declaredTypes the types that the client gave for the first parameters, with UNKNOWN for
   *     those that it left open
   * @throws SqlException with PostgreSQL's code if the statement is wrong or not supported
   */
  public BoundStatement bind(Catalog catalog, List<SqlType> declaredTypes, Outlook outlook) {
    return StatementBinder.bind(tree, script, catalog, new Parameters(declaredTypes), outlook);
  }
}
