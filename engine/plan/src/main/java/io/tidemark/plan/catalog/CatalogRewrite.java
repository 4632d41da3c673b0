package io.tidemark.plan.catalog;

import io.tidemark.plan.rights.User;

/**
 * A rule that must decide on every object of a catalog, as a restore must. A new kind of object
 * gets a method here, and a rule switches over relations without a default. So no rule compiles
 * until it says what becomes of the new kind.
 */
public interface CatalogRewrite {
  Relation relation(Relation relation);

  User user(User user);

  BackupDefinition backup(BackupDefinition backup);

  /**
   * Returns a catalog with its objects rewritten. Builds are left out, since their statements hold
   * further objects.
   */
  default Catalog applyTo(Catalog whole) {
    Catalog from = whole.removing(whole.builds().stream().map(Build::id).toList());
    // This names every component, so that a new one has to pass here.
    return new Catalog(
        from.version(),
        from.nextId(),
        from.userRelations().stream().map(this::relation).toList(),
        from.builds(),
        from.users().stream().map(this::user).toList(),
        from.suspended(),
        from.granted(),
        from.failedOperators(),
        from.heldOperators(),
        from.earlierVersions(),
        from.clusterVersion(),
        from.backups().stream().map(this::backup).toList(),
        from.timeResets(),
        // Schemas and privileges hold no secrets, and change nothing outside the cluster.
        from.access());
  }
}
