package io.tidemark.plan.catalog;

import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that controls a session, its transaction or its cursors. */
public sealed interface SessionStatement extends Statement {
  /** What a statement says of a transaction, with null for what it leaves as it is. */
  record Modes(@Nullable Boolean readOnly, @Nullable String isolation) {}

  /** BEGIN or START TRANSACTION. */
  record Begin(Modes modes) implements SessionStatement {}

  /** SET TRANSACTION, or with {@code byDefault} SET SESSION CHARACTERISTICS. */
  record SetModes(Modes modes, boolean byDefault) implements SessionStatement {}

  /** COMMIT or END. */
  record Commit() implements SessionStatement {}

  /** ROLLBACK or ABORT. */
  record Rollback() implements SessionStatement {}

  /** SAVEPOINT or RELEASE. */
  record Savepoint(String name, boolean release) implements SessionStatement {}

  /** SET, or with a null value RESET. The name is in lower case, and {@code all} for RESET ALL. */
  record SetVariable(String name, @Nullable String value, boolean local)
      implements SessionStatement {}

  /** SHOW. */
  record Show(String name) implements SessionStatement {}

  /** LOCK in ACCESS SHARE mode. Its transaction's epoch keeps the tables as they are. */
  record Lock() implements SessionStatement {}

  /** ADD PRIMARY KEY, which amends a CREATE TABLE that its transaction has yet to commit. */
  record AddKey(RelationId table, List<Integer> columns, @Nullable String name)
      implements SessionStatement {}

  /** PREPARE, with the text that follows AS. Its columns are null if it returns no rows. */
  record Prepare(
      String name, String sql, List<SqlType> parameterTypes, @Nullable List<Column> columns)
      implements SessionStatement {}

  /** EXECUTE, with the texts of its arguments. */
  record Execute(String name, List<WrittenArgument> arguments) implements SessionStatement {}

  /** DEALLOCATE one prepared statement, or with a null name all. */
  record Deallocate(@Nullable String name) implements SessionStatement {}

  /** FETCH at most so many rows, or with {@code skips} MOVE past them. */
  record Fetch(String cursor, long count, boolean skips) implements SessionStatement {}

  /** CLOSE one cursor, or with a null name all. */
  record Close(@Nullable String cursor) implements SessionStatement {}

  /** DISCARD ALL. */
  record DiscardAll() implements SessionStatement {}

  /** Gives up what no session can have, as pools do with {@code UNLISTEN *}. */
  record Nothing(String tag) implements SessionStatement {}
}
