package io.tidemark.plan.source;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The mirrors that a source has followed its topic to, oldest first. Its log keeps the identity
 * that it had at first, so that all which was counted of it stays comparable.
 *
 * @param identity that of the first topic, or empty if there has been no other
 */
public record Mirrors(String identity, List<Mirror> followed) {
  /** The option in which a source lists them. */
  public static final String OPTION = "followed_mirrors";

  public static final Mirrors NONE = new Mirrors("", List.of());

  private static final String OTHER = "not followed ";

  /** A source that was created with another's list has an identity that begins with those words. */
  private static final Pattern TEXT =
      Pattern.compile("((?:" + OTHER + ")*+[\\w-]++)((?: [\\w-]++(?::\\d{1,18})++)++)");

  /**
   * One topic.
   *
   * @param offsets where the source went over to it. The topic before may differ from there on.
   */
  public record Mirror(String topicId, List<Long> offsets) {
    public long offsetIn(int partition) {
      return partition < offsets.size() ? offsets.get(partition) : 0;
    }
  }

  /** Throws a {@link SqlException} if the option is malformed. */
  public static Mirrors of(Map<String, String> options) {
    String text = options.get(OPTION);
    if (text == null) {
      return NONE;
    }
    Matcher matcher = TEXT.matcher(text);
    if (!matcher.matches()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "option \"%s\" is set by RESUME WITH (mirror = 'same_offsets')".formatted(OPTION));
    }
    return new Mirrors(
        matcher.group(1),
        Stream.of(matcher.group(2).strip().split(" ", -1))
            .map(word -> word.split(":", -1))
            .map(
                parts -> new Mirror(parts[0], Stream.of(parts).skip(1).map(Long::valueOf).toList()))
            .toList());
  }

  /** Returns the option's value once the source has gone over to another topic. */
  public String then(String logIdentity, String topicId, long[] offsets) {
    return Stream.concat(
            followed.stream(),
            Stream.of(new Mirror(topicId, LongStream.of(offsets).boxed().toList())))
        .map(each ->
            each.topicId + each.offsets.stream().map(at -> ":" + at).collect(Collectors.joining()))
        .collect(Collectors.joining(" ", logIdentity + " ", ""));
  }

  /**
   * Returns the identity of the log in a topic. Once a source has left a topic, that is another
   * log, since it may have gone on with other records.
   */
  public String identityOf(String topicId) {
    if (followed.isEmpty()) {
      return topicId;
    }
    if (followed.getLast().topicId.equals(topicId)) {
      return identity;
    }
    return identity.equals(OTHER + topicId) ? OTHER + identity : OTHER + topicId;
  }
}
