package io.tidemark.testkit;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which build a cluster's nodes run, and with what rights.
 *
 * @param otherBuild the root of another checkout, or null for this one
 * @param unprivileged whether nodes get no more rights than an ordinary user's, even under root
 */
public record Launcher(@Nullable Path otherBuild, boolean unprivileged) {
  public static final Launcher THIS_BUILD = new Launcher(null, false);

  /** Returns a call of that build's {@code bin/tidemark}. */
  public ProcessBuilder tidemark(String... arguments) {
    ProcessBuilder call = Commands.tidemark(arguments);
    if (otherBuild != null) {
      Path root = otherBuild.toAbsolutePath();
      call.command().set(0, root.resolve("bin/tidemark").toString());
      // Without the variable, the launcher builds its checkout itself.
      // Release 0.1.0 has its modules in the top folder.
      boolean built =
          Stream.of(root.resolve("cluster"), root)
              .anyMatch(group -> Files.exists(group.resolve("server/target/runtime.classpath")));
      call.environment().compute("TIDEMARK_BUILD", (_, _) -> built ? root.toString() : null);
    }
    if (unprivileged && "Linux".equals(System.getProperty("os.name"))) {
      if ("root".equals(System.getProperty("user.name"))) {
        // Root without capabilities still owns its files, and has no other right.
        call.command().addAll(0, List.of("setpriv", "--bounding-set=-all", "--inh-caps=-all"));
      }
      call.command().addAll(0, List.of("prlimit", "--nice=0", "--rtprio=0"));
    }
    return call;
  }
}
