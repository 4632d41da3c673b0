package io.tidemark.checker.schema;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a write does. Each also adds its writer's entries, which show whether it took effect. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Change {
  /** Adds the entries with one INSERT. */
  record Insert() implements Change {}

  /** Adds the entries with COPY. */
  record Copy() implements Change {}

  /** Moves the write's amount between accounts, in a transaction. */
  record Transfer(int from, int to) implements Change {}

  /** Deletes one entry of an earlier write, in a transaction. */
  record Delete(long seq) implements Change {}
}
