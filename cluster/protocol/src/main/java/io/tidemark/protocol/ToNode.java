package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** Messages from coordinators to a node as a whole, whatever its roles. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ToNode {
  record Coordinators(CoordinatorList roster) implements ToNode {}

  /** Asks the node to start the coordinator's role, since it is to become one. */
  record Summons() implements ToNode {}

  /** Tells the process of a node that is stopping whether the cluster can do without it yet. */
  record Leave(long run, boolean granted) implements ToNode {}

  /** Tells a node's process that an operator has removed it, and that it holds nothing. */
  record Removed(long run) implements ToNode {}

  /** Tells a node's process that its release cannot run the cluster's version. */
  record TooOld(long run, int clusterVersion) implements ToNode {}
}
