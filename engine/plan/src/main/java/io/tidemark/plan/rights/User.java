package io.tidemark.plan.rights;

import io.soabase.recordbuilder.core.RecordBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Somebody who may connect. Only administrators change anything.
 *
 * @param password null if none has been set, so that no gateway which asks for one lets the user in
 * @param needsGrants false for a user who reads all relations, as those of release 0.1.0 do
 * @param id tells the user from earlier and later ones of the same name. Releases up to 0.2.0 gave
 *     all users 0.
 */
@RecordBuilder
public record User(
    String name, boolean administrator, @Nullable Password password, boolean needsGrants, long id)
    implements UserBuilder.With {
  /** The administrator that every cluster has. It is not in the catalog. */
  public static final String BUILT_IN = "tidemark";

  /** The role of PostgreSQL's that stands for the right to read all relations. */
  public static final String READ_ALL = "pg_read_all_data";

  /** Returns whether the user reads only what has been granted. */
  public boolean restricted() {
    return needsGrants && !administrator;
  }
}
