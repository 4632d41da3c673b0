package io.tidemark.checker.checks;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.HistoryFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** What one check made of a history. */
public final class Finding {
  private static final int EXAMPLES = 4;
  private static final int EXCERPT_CHARACTERS = 700;

  private final String promise;
  private final List<String> examples = new ArrayList<>();
  private long examined;
  private long violations;

  Finding(String promise) {
    this.promise = promise;
  }

  public String promise() {
    return promise;
  }

  public long examined() {
    return examined;
  }

  public long violations() {
    return violations;
  }

  void expect(boolean holds, String otherwise, Entry... evidence) {
    expect(holds, () -> otherwise, evidence);
  }

  void expect(boolean holds, Supplier<String> otherwise, Entry... evidence) {
    examined++;
    if (!holds && violations++ < EXAMPLES) {
      StringBuilder example = new StringBuilder("  - " + shorten(otherwise.get()) + "\n");
      for (Entry entry : evidence) {
        String time =
            entry instanceof Entry.Request request ? Clock.text(request.call().start()) + " " : "";
        example.append("      ").append(time).append(shorten(HistoryFile.line(entry))).append('\n');
      }
      examples.add(example.toString());
    }
  }

  @Override
  public String toString() {
    String verdict =
        violations > 0 ? "BROKEN " + violations + " times" : examined > 0 ? "kept" : "not tested";
    return String.format(Locale.ROOT, "%-20s %,10d checks  %s\n", promise, examined, verdict)
        + String.join("", examples);
  }

  private static String shorten(String text) {
    return text.length() <= EXCERPT_CHARACTERS
        ? text
        : text.substring(0, EXCERPT_CHARACTERS) + "...";
  }
}
