package io.tidemark.connectors.registry;

import io.tidemark.connectors.registry.Framed.SchemaId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * The schemas that one decoder has met. What was settled for a record holds until that record has
 * been decoded.
 */
public final class Schemas<S> {
  private final SchemaLookups<S> lookups;
  private final Map<SchemaId, SchemaLookups.Lease<S>> schemas = new HashMap<>();
  private final Map<SchemaId, String> problems = new HashMap<>();

  public Schemas(SchemaLookups<S> lookups) {
    this.lookups = lookups;
  }

  public String format() {
    return lookups.language.name();
  }

  /** Returns whether {@link #of} has an answer for these bytes, and otherwise sees to one. */
  public boolean isSettled(Framed part) {
    SchemaId id = part.id;
    SchemaLookups.Lease<S> lease = schemas.get(id);
    return id == null
        || (lease != null && lookups.holds(lease))
        || problems.containsKey(id)
        || lookups.settle(
            id, schema -> schemas.put(id, schema), problem -> problems.put(id, problem));
  }

  /** Returns what tells for how long the schema that {@link #of} gives now may go on being used. */
  public BooleanSupplier holding(Framed part) {
    SchemaLookups.Lease<S> lease = schemas.get(part.id);
    return () -> lease != null && lookups.holds(lease);
  }

  /** Returns why some record waits, if the registry has failed to give its schema. */
  public Optional<String> obstacle() {
    return lookups.obstacle();
  }

  /**
   * Says that all settled records have been decoded, so that the registry may be asked again.
   * Returns whether the schemas are forgotten too.
   */
  public boolean forgetProblems() {
    problems.clear();
    if (schemas.size() > SchemaLookups.MAX_SCHEMAS) {
      schemas.clear();
      return true;
    }
    return false;
  }

  /** Returns the schema of bytes that are settled. */
  public S of(Framed part) throws UnreadableRecord {
    SchemaId id = part.id;
    if (id == null) {
      throw new UnreadableRecord(
          "it does not start with a zero and a schema's id, as %s from a registry does, and no header names its schema"
              .formatted(format()));
    }
    SchemaLookups.Lease<S> lease = schemas.get(id);
    if (lease == null) {
      throw new UnreadableRecord("schema %s %s".formatted(id, problems.get(id)));
    }
    return lease.schema();
  }
}
