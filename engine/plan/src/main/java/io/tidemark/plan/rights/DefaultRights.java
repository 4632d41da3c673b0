package io.tidemark.plan.rights;

import java.util.List;

/**
 * What ALTER DEFAULT PRIVILEGES has said about the objects that one role will create.
 *
 * @param schema if it is empty, the list takes the place of the usual one. Else it is added to
 *     that.
 * @param ofSchemas whether it is about schemas, and not relations
 */
public record DefaultRights(String owner, String schema, boolean ofSchemas, Acl acl) {
  /** Returns the rule that says nothing. */
  public static DefaultRights usual(String owner, String schema, boolean ofSchemas) {
    List<Privilege> all = ofSchemas ? Privilege.ON_SCHEMAS : Privilege.ON_RELATIONS;
    return new DefaultRights(
        owner, schema, ofSchemas, schema.isEmpty() ? Acl.of(owner, all) : Acl.NONE);
  }

  public DefaultRights with(Acl other) {
    return new DefaultRights(owner, schema, ofSchemas, other);
  }

  /** Returns the rule for the same objects that says nothing. */
  public DefaultRights reset() {
    return usual(owner, schema, ofSchemas);
  }
}
