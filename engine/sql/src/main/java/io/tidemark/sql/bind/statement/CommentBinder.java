package io.tidemark.sql.bind.statement;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.grammar.SqlParser.CommentContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.SqlState;
import java.util.List;

/** Binds COMMENT. */
final class CommentBinder {
  /** Every node keeps all comments in its memory. */
  private static final int MAX_CHARACTERS = 10_000;

  private CommentBinder() {}

  static Statement bind(CommentContext comment, Binding binding) {
    String text = comment.STRING() == null ? "" : comment.STRING().getText();
    if (text.length() > MAX_CHARACTERS) {
      throw StatementLimits.tooLarge(MAX_CHARACTERS, "characters in a comment");
    }
    if (comment.name() != null) {
      return new AccessChange.CommentOnSchema(comment.name().getText(), text);
    }
    if (comment.signature() != null) {
      return new AccessChange.Comment(
          ObjectKind.FUNCTION, FunctionBinder.nameOf(comment.signature(), binding), "", text);
    }
    if (comment.column == null) {
      QualifiedName name = binding.names().toChange(comment.qualifiedName());
      return new AccessChange.Comment(DefinitionBinder.kindOf(comment.kind), name, "", text);
    }
    Relation relation = binding.find(withoutLastPart(comment.qualifiedName()));
    binding.authorizer().requireOwner(relation);
    ObjectKind kind = ObjectKind.of(relation);
    if (kind == ObjectKind.INDEX || kind == ObjectKind.SINK) {
      throw Errors.of(
          SqlState.WRONG_OBJECT_TYPE, "cannot comment on a column of \"%s\"", relation.name());
    }
    String column = Names.parts(comment.qualifiedName()).getLast();
    var _ = Names.position(relation, column);
    return new AccessChange.Comment(kind, relation.qualifiedName(), column, text);
  }

  private static QualifiedNameContext withoutLastPart(QualifiedNameContext column) {
    if (column.label().isEmpty()) {
      throw Errors.syntax("column name must be qualified");
    }
    QualifiedNameContext relation = new QualifiedNameContext(null, 0);
    relation.children = List.copyOf(column.children.subList(0, column.getChildCount() - 2));
    return relation;
  }
}
