package io.tidemark.sql;

import io.tidemark.plan.Statement;
import io.tidemark.types.SqlType;
import java.util.List;

/**
 * A statement that is ready to run.
 *
 * @param parameterTypes the declared or inferred type of each parameter; never UNKNOWN
 */
public record BoundStatement(Statement statement, List<SqlType> parameterTypes) {}
