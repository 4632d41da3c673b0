package io.tidemark.coordinator.placement;

import io.tidemark.types.NodeId;

/** Why a worker is left out, in words for the operator. */
public record Cause(String text) {
  public static final Cause HANG = new Cause("an epoch has hung on it");

  static final Cause STOPS = new Cause("its process keeps standing still");
  static final Cause DISK = new Cause("its disk is slow");
  static final Cause DISTANCE = new Cause("it is far away");
  static final Cause SILENCE = new Cause("it fell silent");
  static final Cause DEAF = new Cause("the leader's messages do not reach it");
  static final Cause CUT = new Cause("it is cut off from other workers");

  static Cause link(NodeId peer) {
    return new Cause("its link to " + peer + " is slow");
  }
}
