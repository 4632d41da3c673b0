package io.tidemark.fuzz;

import com.code_intelligence.jazzer.Jazzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Runs Jazzer on one target, from its kept inputs and the corpus of earlier runs. */
public final class Fuzz {
  private static Target target = Target.SQL;

  private Fuzz() {}

  /** Takes a target, a folder for its corpus and findings, and any options for Jazzer. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    target = Target.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    Path folder = Path.of(arguments[1]);
    Path corpus = Files.createDirectories(folder.resolve("corpus"));
    for (byte[] input : target.inputs()) {
      Files.write(corpus.resolve("kept-" + Arrays.hashCode(input)), input);
    }
    Path words = Files.write(folder.resolve("words.dict"), dictionary());
    List<String> options =
        new ArrayList<>(
            List.of(
                "--target_class=" + Fuzz.class.getName(),
                "--instrumentation_includes=io.tidemark.**",
                // These would report the oracle's own queries, and the last one breaks Netty.
                "--disabled_hooks=com.code_intelligence.jazzer.sanitizers.SqlInjection"
                    + ":com.code_intelligence.jazzer.sanitizers.ServerSideRequestForgery"
                    + ":com.code_intelligence.jazzer.sanitizers.UnsafeSanitizer",
                "--reproducer_path=" + folder,
                "-artifact_prefix=" + folder + "/",
                "-dict=" + words,
                "-max_len=1024",
                "-timeout=40",
                "-print_final_stats=1",
                corpus.toString()));
    options.addAll(List.of(arguments).subList(2, arguments.length));
    Jazzer.main(options.toArray(String[]::new));
  }

  /** Changing single bytes rarely turns one keyword into another. */
  private static List<String> dictionary() {
    Pattern word = Pattern.compile("[a-z_]{2,}[ (]?|[-0-9.]{2,20}");
    return target.inputs().stream()
        .flatMap(input -> word.matcher(Target.text(input, 0)).results())
        .map(found -> '"' + found.group() + '"')
        .distinct()
        .toList();
  }

  /** Jazzer calls this. */
  public static void fuzzerTestOneInput(byte[] input) {
    try {
      target.check(input);
    } catch (RuntimeException | Error finding) {
      finding.addSuppressed(new Input(Target.spell(input)));
      throw finding;
    }
  }

  /** Shows, with a finding, the line to add to the target's file. */
  private static final class Input extends Exception {
    Input(String line) {
      super(line, null, false, false);
    }
  }
}
