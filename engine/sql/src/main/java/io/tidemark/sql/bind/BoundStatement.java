package io.tidemark.sql.bind;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Returning;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is ready to run.
 *
 * @param parameterTypes the declared or inferred type of each parameter; never UNKNOWN
 * @param named the relations that its own text reads or calls, without those behind views
 * @param creation makes the table, if it is a CREATE TABLE AS, in the catalog that it was bound to
 * @param asksForRights whether it holds only for the rights that it was bound with
 */
public record BoundStatement(
    Statement statement,
    List<SqlType> parameterTypes,
    List<Relation> named,
    List<SqlException> warnings,
    Statement.@Nullable Create creation,
    @Nullable Returning returning,
    boolean asksForRights) {
  public BoundStatement(Statement statement, List<SqlType> parameterTypes) {
    this(statement, parameterTypes, List.of(), List.of(), null, null, false);
  }
}
