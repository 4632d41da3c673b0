package io.tidemark.connectors.registry;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.registry.Framed.SchemaId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The schemas that one decoder has met. What was settled for a record holds until that record has
 * been decoded.
 */
public final class Schemas<S> {
  private final SchemaLookups<S> lookups;
  private final Map<SchemaId, SchemaLookups.Lease<S>> schemas = new HashMap<>();
  private final Map<SchemaId, String> problems = new HashMap<>();

  /** The type that was noted last in this batch. The next batch may be for other views. */
  private SchemaLookups.@Nullable Lease<S> notedLease;

  private String notedRow = "";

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
    notedLease = null;
    if (schemas.size() > SchemaLookups.MAX_SCHEMAS) {
      schemas.clear();
      return true;
    }
    return false;
  }

  /** Says that a value has been read as one of its schema's types. */
  public void noteRead(Framed value, String row) {
    noting(value, row).run();
  }

  /** Returns what does so for further values, by the schema that {@link #of} gives now. */
  public Runnable noting(Framed value, String row) {
    SchemaId id = requireNonNull(value.id);
    SchemaLookups.Lease<S> lease = requireNonNull(schemas.get(id));
    return () -> note(id, lease, row);
  }

  @SuppressWarnings("ReferenceEquality") // It spares each record a comparison of schemas.
  private void note(SchemaId id, SchemaLookups.Lease<S> lease, String row) {
    if (lease != notedLease || !row.equals(notedRow)) {
      lookups.noteRead(id, lease, row);
      notedLease = lease;
      notedRow = row;
    }
  }

  /**
   * Returns why a reader must stop before a value of some of a settled schema's types, by their
   * names. Mostly there are none.
   */
  public Map<String, String> lossesIn(Framed value) {
    SchemaLookups.Lease<S> lease = schemas.get(value.id);
    return lease == null ? Map.of() : lease.lossByRow();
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
