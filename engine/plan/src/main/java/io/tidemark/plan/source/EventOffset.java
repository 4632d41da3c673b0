package io.tidemark.plan.source;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names one event of a source. Users write it as {@code PARTITION:OFFSET}. */
public record EventOffset(int partition, long offset) {
  /** The option in which a source lists the events that a RESUME has told it to reject. */
  public static final String OPTION = "rejected_offsets";

  private static final Pattern TEXT = Pattern.compile("\\s*(\\d{1,9})\\s*:\\s*(\\d{1,18})\\s*");

  /** Throws a {@link SqlException} if the text names no event. */
  public static EventOffset parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" names no event: expected PARTITION:OFFSET, such as 0:17".formatted(text));
    }
    return new EventOffset(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2)));
  }

  /** Reads the value of {@link #OPTION}. */
  public static Set<EventOffset> parseAll(String list) {
    return Stream.of(list.split(",", -1)).map(EventOffset::parse).collect(Collectors.toSet());
  }

  /** Returns a source's options with this event among those to reject. */
  public Map<String, String> listedIn(Map<String, String> options) {
    Map<String, String> changed = new LinkedHashMap<>(options);
    changed.merge(OPTION, toString(), (earlier, added) -> earlier + "," + added);
    return changed;
  }

  @Override
  public String toString() {
    return partition + ":" + offset;
  }
}
