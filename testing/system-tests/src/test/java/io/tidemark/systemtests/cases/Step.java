package io.tidemark.systemtests.cases;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One step of a case.
 *
 * @param rows the texts of the {@code data} or {@code =} lines that follow it
 */
record Step(int line, String verb, String text, List<String> rows) {
  static List<Step> allIn(Path file) throws IOException {
    List<Step> steps = new ArrayList<>();
    List<String> lines = Files.readAllLines(file);
    for (int next = 0; next < lines.size(); ) {
      StringBuilder whole = new StringBuilder(lines.get(next++));
      int line = next;
      while (next < lines.size() && lines.get(next).startsWith(" ")) {
        whole.append(' ').append(lines.get(next++).strip());
      }
      String[] parts = whole.toString().split(" ", 2);
      String text = parts.length > 1 ? parts[1] : "";
      if (parts[0].equals("=") || parts[0].equals("data")) {
        steps.getLast().rows.add(text);
      } else if (!parts[0].isEmpty() && !parts[0].startsWith("#")) {
        steps.add(new Step(line, parts[0], text, new ArrayList<>()));
      }
    }
    return steps;
  }

  /** Returns the first word of the text. */
  String head() {
    return text.split(" ", 2)[0];
  }

  /** Returns the text after its first word. */
  String tail() {
    return text.split(" ", 2)[1];
  }
}
