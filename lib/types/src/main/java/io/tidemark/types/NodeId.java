package io.tidemark.types;

import org.jspecify.annotations.Nullable;

/** A node's name, unique in its cluster. */
public record NodeId(String name) implements Comparable<NodeId> {
  @Override
  public int compareTo(NodeId other) {
    return name.compareTo(other.name);
  }

  // Written out, since a record's own are slow without the optimising compiler.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NodeId that && name.equals(that.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
