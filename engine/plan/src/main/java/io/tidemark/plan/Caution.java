package io.tidemark.plan;

import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The views and upsert sources that have lately been too much for an epoch.
 *
 * @param slowed those that take their input in small steps, as do the operators that feed them
 * @param halted the upsert sources that have failed even so, and leave their input waiting
 */
public record Caution(List<RelationId> slowed, List<RelationId> halted) {
  public static final Caution NONE = new Caution(List.of(), List.of());

  /** Returns the same with some more views slowed. */
  public Caution slowing(Collection<RelationId> views) {
    return new Caution(Stream.concat(slowed.stream(), views.stream()).distinct().toList(), halted);
  }
}
