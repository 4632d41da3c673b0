package io.tidemark.plan.catalog;

import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.User;
import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Makes the next version of a catalog. What is not set stays as it was. */
public final class CatalogBuilder {
  private long version;
  private int nextId;
  private List<Relation> relations;
  private List<Build> builds;
  private List<User> users;
  private Grants grants;
  private Suspensions suspensions;
  private VersionHistory history;
  private int clusterVersion;
  private List<BackupDefinition> backups;
  private int timeResets;
  private Access access;

  CatalogBuilder(Catalog from) {
    version = from.version() + 1;
    nextId = from.nextId();
    relations = from.userRelations();
    builds = from.builds();
    users = from.users();
    grants = from.grants();
    suspensions = from.suspensions();
    history = new VersionHistory(from.earlierVersions());
    clusterVersion = from.clusterVersion();
    backups = from.backups();
    timeResets = from.timeResets();
    access = from.access();
  }

  public CatalogBuilder version(long other) {
    version = other;
    return this;
  }

  public CatalogBuilder nextId(int other) {
    nextId = other;
    return this;
  }

  public CatalogBuilder relations(List<Relation> other) {
    relations = other;
    return this;
  }

  public CatalogBuilder builds(List<Build> other) {
    builds = other;
    return this;
  }

  public CatalogBuilder users(List<User> other) {
    users = other;
    return this;
  }

  public CatalogBuilder grants(Grants other) {
    grants = other;
    return this;
  }

  public CatalogBuilder access(Access other) {
    access = other;
    return this;
  }

  CatalogBuilder suspensions(Suspensions other) {
    suspensions = other;
    return this;
  }

  public CatalogBuilder clusterVersion(int other) {
    clusterVersion = other;
    return this;
  }

  public CatalogBuilder timeResets(int other) {
    timeResets = other;
    return this;
  }

  public CatalogBuilder backups(List<BackupDefinition> other) {
    backups = other;
    return this;
  }

  /** Forgets all that is known about some relations, or passes it on to their successors. */
  CatalogBuilder forgetting(Collection<RelationId> gone, Map<RelationId, RelationId> successors) {
    grants = grants.after(gone, successors);
    access = access.after(gone, successors);
    suspensions = suspensions.without(gone);
    history = history.after(gone, successors);
    return this;
  }

  public Catalog build() {
    return new Catalog(
        version,
        nextId,
        relations,
        builds,
        users,
        suspensions.reasons(),
        grants.byGrantee(),
        suspensions.failed(),
        suspensions.held(),
        history.earlierVersions(),
        clusterVersion,
        backups,
        timeResets,
        access);
  }
}
