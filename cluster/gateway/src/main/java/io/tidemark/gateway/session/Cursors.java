package io.tidemark.gateway.session;

import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The cursors that a session has declared. All but those WITH HOLD end with their transaction. */
public final class Cursors {
  private static final int MAX_CURSORS = 1000;

  private final Map<String, OpenCursor> open = new HashMap<>(0);

  /** Throws unless a cursor can be added under a name. */
  public void requireRoomFor(String name) {
    if (open.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_CURSOR, "cursor \"%s\" already exists".formatted(name));
    }
    if (open.size() >= MAX_CURSORS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most " + MAX_CURSORS + " cursors");
    }
  }

  public void add(String name, OpenCursor cursor) {
    open.put(name, cursor);
  }

  public OpenCursor get(String name) {
    OpenCursor cursor = open.get(name);
    if (cursor == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"%s\" does not exist".formatted(name));
    }
    return cursor;
  }

  public Optional<List<Column>> columnsOf(String name) {
    return Optional.ofNullable(open.get(name)).map(OpenCursor::columns);
  }

  /** Returns whether one has rows left, and so keeps its epoch. */
  public boolean holdEpochs() {
    return !open.isEmpty() && open.values().stream().anyMatch(OpenCursor::holdsEpoch);
  }

  public void close(String name) {
    get(name).close();
    open.remove(name);
  }

  public void closeAll() {
    closeIf(_ -> true);
  }

  void beforeCommit() {
    closeIf(cursor -> !cursor.outlastsCommit());
  }

  void committed() {
    open.forEach((_, cursor) -> cursor.commit());
  }

  void rollBack() {
    closeIf(cursor -> !cursor.isCommitted());
  }

  private void closeIf(Predicate<OpenCursor> ends) {
    if (!open.isEmpty()) {
      open.values().stream().filter(ends).forEach(OpenCursor::close);
      open.values().removeIf(ends);
    }
  }
}
