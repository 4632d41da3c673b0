package io.tidemark.plan;

import org.jspecify.annotations.Nullable;

/**
 * Somebody who may connect. All users read all relations, and only administrators change anything.
 *
 * @param password null if none has been set, so that no gateway which asks for one lets the user in
 */
public record User(String name, boolean administrator, @Nullable Password password) {
  /** The administrator that every cluster has. It is not in the catalog. */
  public static final String BUILT_IN = "tidemark";
}
