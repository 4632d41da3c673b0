package io.tidemark.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** What a check found. */
public final class Verdict {
  private static final int MAX_EXAMPLES = 20;

  private final List<String> examples = new ArrayList<>();
  private final List<String> unchecked = new ArrayList<>();
  private long wrong;
  int epochs;
  long rows;
  int audits;
  int answers;
  int undecidedAnswers;

  public synchronized void addWrong(String what) {
    if (wrong++ < MAX_EXAMPLES) {
      examples.add(what);
    }
  }

  /** Notes why something could not be checked. */
  public synchronized void addUnchecked(String why) {
    unchecked.add(why);
  }

  public synchronized List<String> unchecked() {
    return unchecked.stream().distinct().toList();
  }

  /** Adds what another check has found so far. */
  public void add(Verdict other) {
    other.examples().stream().limit(MAX_EXAMPLES - examples.size()).forEach(examples::add);
    wrong += other.wrong;
    epochs += other.epochs;
    rows += other.rows;
    audits += other.audits;
    answers += other.answers;
    undecidedAnswers += other.undecidedAnswers;
    unchecked.addAll(other.unchecked());
  }

  public long wrong() {
    return wrong;
  }

  /** Returns the first few things that were wrong. */
  public synchronized List<String> examples() {
    return List.copyOf(examples);
  }

  /** Says how much was checked. */
  public String coverage() {
    return String.format(
        Locale.ROOT,
        "%,d rows at %d epochs, %d audits, %,d answers (%d more at epochs not seen)",
        rows,
        epochs,
        audits,
        answers,
        undecidedAnswers);
  }
}
