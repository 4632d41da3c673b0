package io.tidemark.protocol;

import java.util.Locale;

/** What a node does. It may do all three. */
public enum Role {
  COORDINATOR,
  WORKER,
  GATEWAY;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
