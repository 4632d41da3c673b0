package io.tidemark.connectors.records;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.source.EventOffset;
import java.util.Set;

/**
 * What a source does at an event that it cannot read.
 *
 * @param stops whether it stops before such an event, instead of rejecting it
 * @param named the events that a user has told it to reject
 */
public record ErrorPolicy(boolean stops, Set<EventOffset> named) {
  static ErrorPolicy of(SourceOptions options) {
    // Stopping leaves no event out unasked. It is off because one bad event then holds up all
    // others, and each is decoded twice. Turn it on where every event is money. See
    // journal/stopping-at-errors.md.
    return new ErrorPolicy(
        options.choice("on_error", "reject", "stop").equals("stop"),
        options.optionalText(EventOffset.OPTION).map(EventOffset::parseAll).orElse(Set.of()));
  }

  public boolean names(int partition, long offset) {
    return !named.isEmpty() && named.contains(new EventOffset(partition, offset));
  }
}
