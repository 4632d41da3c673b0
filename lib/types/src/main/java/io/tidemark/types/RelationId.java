package io.tidemark.types;

/** Names one version of a source, table or view. Ids only rise and are never used twice. */
public record RelationId(int value) implements Comparable<RelationId> {
  @Override
  public int compareTo(RelationId other) {
    return Integer.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Integer.toString(value);
  }
}
