package io.tidemark.connectors;

import io.tidemark.plan.catalog.Sink;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a sink finds at its target before it first writes there. Sinks go by their identities.
 *
 * @param opened the sinks that have had a writer there. It may be empty if nothing else is amiss.
 * @param writers those of them that have committed something
 * @param weakness why positions would be less safe there than records, if they would
 */
public record TargetSurvey(
    boolean hasRecords, Set<String> opened, Set<String> writers, @Nullable String weakness) {
  /** Returns why a new sink must not start there, given the cluster's other sinks that go on. */
  public Optional<String> objectionTo(Sink sink, Collection<String> others) {
    boolean areOthersRecords =
        others.containsAll(writers)
            && others.stream()
                .anyMatch(other -> opened.contains(other) || other.endsWith(sink.identitySuffix()));
    if (hasRecords && !areOthersRecords && sink.hasSnapshot() && !sink.sharesTopic()) {
      return Optional.of(
          "topic %s is not empty, and a snapshot would %s; create the sink on an empty topic, or give it shared_topic = true if those records are about other rows"
              .formatted(
                  sink.topic(),
                  sink.envelope() == Sink.Envelope.APPEND
                      ? "repeat the rows that it has"
                      : "delete none of the keys that it has"));
    }
    return Optional.ofNullable(weakness);
  }
}
