package io.tidemark.expression.function;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DocumentedFunctionsTest {
  private static final Pattern QUOTED_NAME = Pattern.compile("(?<=`)[a-z][a-z0-9_]+(?=[`(])");

  /** The grammar has these, and turns them into calls that have other names. */
  private static final List<String> SYNTAX =
      List.of("and", "or", "not", "in", "like", "ilike", "array");

  @Test
  void theManualListsJustTheFunctionsThatExist() throws IOException {
    List<String> listed = namesIn("functions.md", "## Operators and functions", "\n`CASE`");
    List<String> ofTheCatalog = namesIn("system-tables.md", "| functions", "\n\n");
    List<String> existing =
        Library.names().stream()
            .filter(name -> name.matches("\\w+"))
            .filter(name -> !SYNTAX.contains(name) && !ofTheCatalog.contains(name))
            .toList();

    assertThat(listed)
        .filteredOn(name -> !Functions.isVolatile(name))
        .containsExactlyInAnyOrderElementsOf(existing);
  }

  private static List<String> namesIn(String page, String from, String to) throws IOException {
    String home = requireNonNull(System.getProperty("tidemark.home"));
    String text = Files.readString(Path.of(home, "docs", page));
    int start = text.indexOf(from);
    return QUOTED_NAME
        .matcher(text.substring(start, text.indexOf(to, start)))
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
