package io.tidemark.sql.bind;

import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.grammar.SqlParser.NameContext;
import io.tidemark.sql.grammar.SqlParser.NameListContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Reads names out of the parse tree. The lexer has already folded and unquoted them. */
public final class Names {
  private Names() {}

  public static List<String> of(@Nullable NameListContext list) {
    return list == null ? List.of() : list.name().stream().map(NameContext::getText).toList();
  }

  public static List<String> parts(QualifiedNameContext name) {
    return Stream.concat(Stream.of(name.name()), name.label().stream())
        .map(ParserRuleContext::getText)
        .toList();
  }

  /** Returns a relation's name in the catalog. One without a schema is in public. */
  public static QualifiedName relation(QualifiedNameContext name) {
    List<String> parts = parts(name);
    if (parts.size() > 2 && !parts.getFirst().equals("tidemark")) {
      throw SqlException.unsupported("a reference to another database");
    }
    parts = parts.size() > 2 ? parts.subList(1, parts.size()) : parts;
    return parts.size() == 1
        ? QualifiedName.inPublic(parts.getLast())
        : new QualifiedName(String.join(".", parts.subList(0, parts.size() - 1)), parts.getLast());
  }

  /**
   * Returns what a name can stand for, in order. As ever, pg_catalog needs no place on the path.
   */
  public static List<QualifiedName> meanings(QualifiedNameContext name, List<String> path) {
    return name.label().isEmpty()
        ? Stream.concat(path.stream(), Stream.of(QualifiedName.PG_CATALOG))
            .map(schema -> new QualifiedName(schema, name.getText()))
            .toList()
        : List.of(relation(name));
  }

  /**
   * Returns the schemas whose functions hide built-in ones, since a path names them before those.
   */
  public static List<String> beforeCatalog(List<String> path) {
    return path.subList(0, Math.max(0, path.indexOf(QualifiedName.PG_CATALOG)));
  }

  /** Returns the positions of the named columns of a relation, or of all for no list. */
  public static List<Integer> positions(Relation relation, @Nullable NameListContext list) {
    if (list == null) {
      return IntStream.range(0, relation.columns().size()).boxed().toList();
    }
    requireDistinct(of(list));
    return of(list).stream().map(name -> position(relation, name)).toList();
  }

  public static int position(Relation relation, String column) {
    int position = relation.columns().stream().map(Column::name).toList().indexOf(column);
    if (position < 0) {
      throw Errors.of(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist",
          column,
          relation.name());
    }
    return position;
  }

  public static void requireDistinct(List<String> columns) {
    Set<String> seen = new HashSet<>();
    for (String column : columns) {
      if (!seen.add(column)) {
        throw Errors.of(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once", column);
      }
    }
  }
}
