package io.tidemark.types;

/** A node's name, unique in its cluster. */
public record NodeId(String name) implements Comparable<NodeId> {
  @Override
  public int compareTo(NodeId other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }
}
