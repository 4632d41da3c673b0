package io.tidemark.gateway.execution;

import io.tidemark.query.Cursor;
import io.tidemark.query.Step;

/** One running statement. The connection pulls it forward, as far as its client reads. */
public interface Execution extends Cursor {
  /** Returns the command tag of the finished statement, given how many rows the client got. */
  String tag(long rowsSent);

  /** Returns whether it can take its next step, and otherwise has the session wait. */
  default boolean isReady() {
    return true;
  }

  @Override
  default void close() {}

  /** Returns a statement that is already over. */
  static Execution done(String tag) {
    return new Execution() {
      @Override
      public Step next() {
        return Step.DONE;
      }

      @Override
      public String tag(long rowsSent) {
        return tag;
      }
    };
  }

  /** Says that the client has all rows that it has asked for, and may never ask for more. */
  default void suspend() {
    rest();
  }

  /** Says that the client asks for more after all. */
  default void resume() {}
}
