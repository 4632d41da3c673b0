package io.tidemark.plan.rights;

import io.soabase.recordbuilder.core.RecordBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A space of names, with its owner.
 *
 * @param oid its id in pg_namespace, which stays when it is renamed
 * @param granted null until the first GRANT or REVOKE
 */
@RecordBuilder
public record Schema(int oid, String owner, @Nullable Acl granted, String comment)
    implements SchemaBuilder.With {
  public Schema(int oid, String owner, @Nullable Acl granted) {
    this(oid, owner, granted, "");
  }

  public Acl acl() {
    return granted == null ? Acl.of(owner, Privilege.ON_SCHEMAS) : granted;
  }

  public Schema ownedBy(String heir) {
    return new Schema(oid, heir, granted == null ? null : granted.passedOn(owner, heir), comment);
  }
}
