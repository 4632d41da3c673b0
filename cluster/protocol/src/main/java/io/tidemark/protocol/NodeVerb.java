package io.tidemark.protocol;

/** What an operator can do to nodes, by the names of the SQL functions. */
public enum NodeVerb {
  /** Puts nodes back in service. One that was never drained or removed joins by itself. */
  ADD_NODES,
  /** Moves all replicas off the nodes. */
  DRAIN_NODES,
  /** Drains the nodes, stops them and forgets them. */
  REMOVE_NODES,
  /** Removes the first node. If it is a coordinator, the second becomes one. */
  REPLACE_NODE,
  SET_COORDINATORS
}
