package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the manual within its budget of words, and its links alive. */
class ManualTest {
  private static final Path HOME = Commands.home();
  private static final Path README = HOME.resolve("README.md");

  private static final Pattern WORD = Pattern.compile("\\S+");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
  private static final Pattern LOCAL_LINK = Pattern.compile("]\\(([^):#\\s]*)#?([^):\\s]*)\\)");

  @Test
  void theReadmeIsShort() throws IOException {
    assertThat(wordsIn(README)).isLessThanOrEqualTo(900);
  }

  @Test
  void theManualIsShort() throws IOException {
    long words = 0;
    for (Path page : pagesIn("docs")) {
      words += wordsIn(page);
    }

    assertThat(words).isBetween(1L, 52_000L);
  }

  @Test
  void eachLinkLeadsToAFileAndItsHeading() throws IOException {
    List<Path> pages = new ArrayList<>(List.of(README, HOME.resolve("CHANGELOG.md")));
    pages.addAll(pagesIn("docs"));
    pages.addAll(pagesIn("releases"));
    pages.add(HOME.resolve("engine/connectors/README.md"));

    List<String> broken = new ArrayList<>();
    for (Path page : pages) {
      for (MatchResult link : LOCAL_LINK.matcher(Files.readString(page)).results().toList()) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        String anchor = link.group(2);
        if (!Files.exists(target) || !(anchor.isEmpty() || anchorsIn(target).contains(anchor))) {
          broken.add(HOME.relativize(page) + ": " + link.group());
        }
      }
    }

    assertThat(broken).isEmpty();
  }

  private static List<Path> pagesIn(String folder) throws IOException {
    try (Stream<Path> files = Files.walk(HOME.resolve(folder))) {
      return files.filter(file -> file.toString().endsWith(".md")).toList();
    }
  }

  private static long wordsIn(Path page) throws IOException {
    return WORD.matcher(Files.readString(page)).results().count();
  }

  private static List<String> anchorsIn(Path page) throws IOException {
    return HEADING
        .matcher(Files.readString(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(title -> title.replaceAll("[^\\w\\- ]", "").replace(' ', '-'))
        .toList();
  }
}
