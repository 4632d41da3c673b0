package io.tidemark.connectors.topic;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.MissingKeys;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.GapReport;
import io.tidemark.plan.source.GapReport.Question;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one source's readers have reported of gaps, and what the leader has settled. */
public final class OpenGaps {
  private record Rest(long awaitedNanos, long otherNanos, @Nullable String trouble) {}

  private final List<Question> cleared = new ArrayList<>();
  private List<Question> asked = List.of();
  private @Nullable Relation askedAs;
  private boolean surveys;
  private boolean trusts;

  /** Counts the epochs in which a reader has passed a gap on trust. */
  private long trustCount;

  private long checkedCount = -1;
  private @Nullable Rest rest;
  private @Nullable MissingKeys missingKeys;

  /** Takes an epoch's reports, and the source as that epoch had it. */
  void hear(Relation source, List<GapReport> reports) {
    askedAs = source;
    surveys = reports.stream().anyMatch(GapReport::surveys);
    asked = reports.stream().flatMap(report -> report.questions().stream()).toList();
    cleared.retainAll(asked);
    trusts = reports.stream().anyMatch(GapReport::passedOnTrust);
    trustCount += trusts ? 1 : 0;
  }

  /** An epoch from before a RESUME still has the questions that this has dealt with. */
  public List<Question> unanswered(Relation source) {
    return asked.isEmpty() || !source.equals(askedAs)
        ? List.of()
        : asked.stream().filter(question -> !cleared.contains(question)).toList();
  }

  public void clear(List<Question> questions) {
    cleared.addAll(questions);
  }

  List<Question> cleared() {
    return List.copyOf(cleared);
  }

  public long trustCount() {
    return trustCount;
  }

  /** Notes that a comparison which began at that count has found all keys. */
  public void checked(long count) {
    checkedCount = count;
  }

  /** Returns the {@link TopicState#keysChecked} that follows some state. */
  public boolean areChecked(@Nullable TopicState before) {
    return checkedCount == trustCount
        || (trustCount == 0 && (before == null || before.keysChecked()));
  }

  /** Returns the {@link TopicState#hasTrustedGap} that follows some state. */
  public boolean oweComparison(@Nullable TopicState before) {
    return !areChecked(before) && (trustCount > 0 || (before != null && before.hasTrustedGap()));
  }

  /** Returns the {@link TopicState#missingKeys} that follow some state. */
  public @Nullable MissingKeys missingKeys(@Nullable TopicState before) {
    return missingKeys != null || before == null ? missingKeys : before.missingKeys();
  }

  public void noteMissing(MissingKeys keys) {
    missingKeys = keys;
  }

  /** Returns whether a reader still passed gaps in the last epoch, which voids a comparison. */
  public boolean areBeingPassed() {
    return trusts;
  }

  /** Puts off the next comparison, if somebody waits for it and if nobody does. */
  public void rest(long awaitedNanos, long otherNanos, @Nullable String trouble) {
    rest = new Rest(awaitedNanos, otherNanos, trouble);
  }

  public boolean rests(long nowNanos, boolean isAwaited) {
    return rest != null && nowNanos - (isAwaited ? rest.awaitedNanos : rest.otherNanos) < 0;
  }

  /** Returns what some of the source's partitions wait for, or null. */
  @Nullable String whyHeld(Relation source) {
    if (unanswered(source).isEmpty()) {
      return surveys ? "it waits while it looks through the rest of a compacted partition" : null;
    }
    return "it waits while its keys are compared with the topic's, since compaction has removed unread records"
        + (rest == null || rest.trouble == null ? "" : ": " + rest.trouble);
  }
}
