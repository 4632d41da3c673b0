package io.tidemark.connectors.sink;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SinkFailure;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A slice's value in the progress topic. Release 0.4.0 wrote only the first and the last part.
 *
 * @param topicId that of the topic which the slice writes
 * @param keySchemaId the one that its keys start with, if later records must have the same
 * @param marks by partition, where its last record lies
 * @param position the engine's own text
 */
record SliceProgress(
    String topicId,
    @Nullable Integer keySchemaId,
    @Nullable Map<Integer, Mark> marks,
    String position) {
  private static final Pattern TEXT =
      Pattern.compile("(\\S+)(?: key=(-?\\d+))?(?: sent=(\\S*))? (.*)");
  private static final Pattern MARK = Pattern.compile("(\\d+):(-?\\d+):(<?)(\\d+)");

  /**
   * A place in a partition. Its leader epoch tells it from the same offset in a log that was cut
   * back and has grown again.
   *
   * @param offset that of the next record
   * @param isExact whether the record before it is the slice's, and not just none after it
   */
  record Mark(int leaderEpoch, long offset, boolean isExact) {
    static final int NO_EPOCH = -1;

    private String text() {
      return leaderEpoch + (isExact ? ":" : ":<") + offset;
    }
  }

  static SliceProgress parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new SinkFailure(
          SinkFailure.Kind.LASTING, "the sink's stored position has an unknown format");
    }
    SortedMap<Integer, Mark> marks = new TreeMap<>();
    for (Matcher mark = MARK.matcher(parts.group(3) == null ? "" : parts.group(3)); mark.find(); ) {
      marks.put(
          Integer.valueOf(mark.group(1)),
          new Mark(
              Integer.parseInt(mark.group(2)),
              Long.parseLong(mark.group(4)),
              mark.group(3).isEmpty()));
    }
    return new SliceProgress(
        parts.group(1),
        parts.group(2) == null ? null : Integer.valueOf(parts.group(2)),
        parts.group(3) == null ? null : marks,
        parts.group(4));
  }

  /** Returns where a slice's committed records end in a partition, given its marks. */
  static long endIn(Map<Integer, Mark> marks, int partition) {
    Mark mark = marks.get(partition);
    return mark == null ? 0 : mark.offset;
  }

  String text() {
    return topicId
        + (keySchemaId == null ? "" : " key=" + keySchemaId)
        + requireNonNull(marks).entrySet().stream()
            .map(each -> each.getKey() + ":" + each.getValue().text())
            .collect(Collectors.joining(",", " sent=", " "))
        + position;
  }
}
