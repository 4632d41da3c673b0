package io.tidemark.connectors.records;

import com.google.common.collect.Maps;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.source.EventOffset;
import java.util.Map;
import java.util.Set;

/**
 * What a source does at an event that it cannot read.
 *
 * @param stops whether it stops before such an event, instead of rejecting it
 * @param named the events that a user has told it to reject
 */
public record ErrorPolicy(boolean stops, Set<EventOffset> named) {
  /** With these, a user has chosen to have one kind of event rejected, and not to stop at it. */
  private static final Map<String, String> WAIVERS =
      Map.of("on_truncate", "ignore", "on_default_value", "reject", "on_null_array", "reject");

  static Map<String, String> withoutWaivers(Map<String, String> options) {
    return Maps.filterEntries(options, each -> !each.getValue().equals(WAIVERS.get(each.getKey())));
  }

  static ErrorPolicy of(SourceOptions options) {
    return new ErrorPolicy(
        stopsBy(options),
        options.optionalText(EventOffset.OPTION).map(EventOffset::parseAll).orElse(Set.of()));
  }

  public static boolean stopsBy(SourceOptions options) {
    // Rejecting keeps the views fresh beside bad events. It is off because each such event is then
    // missing from all totals. Turn it on where a stale view does more harm than a lost event. See
    // journal/stopping-at-errors.md.
    return options.choice("on_error", "stop", "reject").equals("stop");
  }

  public boolean names(int partition, long offset) {
    return !named.isEmpty() && named.contains(new EventOffset(partition, offset));
  }
}
