package io.tidemark.protocol;

import java.util.Locale;
import java.util.Set;

/** What a node does. It may have any of the first three roles, or else the last. */
public enum Role {
  COORDINATOR,
  WORKER,
  GATEWAY,
  /** A gateway with replicas of its own, for which no commit waits. */
  SERVING;

  /** Returns whether a node with these roles serves SQL. */
  public static boolean servesSql(Set<Role> roles) {
    return roles.contains(GATEWAY) || roles.contains(SERVING);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
