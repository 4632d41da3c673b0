package io.tidemark.types;

import org.jspecify.annotations.Nullable;

/** Names one version of a source, table or view. Ids only rise and are never used twice. */
public record RelationId(int value) implements Comparable<RelationId> {
  @Override
  public int compareTo(RelationId other) {
    return Integer.compare(value, other.value);
  }

  // Written out, since a record's own are slow without the optimising compiler.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RelationId that && value == that.value;
  }

  @Override
  public int hashCode() {
    return value;
  }

  @Override
  public String toString() {
    return Integer.toString(value);
  }
}
