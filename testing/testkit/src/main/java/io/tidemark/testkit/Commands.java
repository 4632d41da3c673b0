package io.tidemark.testkit;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Runs programs to their end. */
public final class Commands {
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  private Commands() {}

  /** What a program left behind. */
  public record Result(int status, String output, String errors) {
    /** Returns the output, or throws if the program failed. */
    public String checkedOutput() {
      if (status != 0) {
        throw new IllegalStateException("exit status " + status + ":\n" + output + errors);
      }
      return output;
    }
  }

  /** Returns the checkout's root, which Maven and the launcher pass on. */
  public static Path home() {
    return Path.of(requireNonNull(System.getProperty("tidemark.home"), "tidemark.home is not set"));
  }

  /** Returns a call of {@code bin/tidemark}. Under Maven it runs what Maven has just built. */
  public static ProcessBuilder tidemark(String... arguments) {
    ProcessBuilder call = new ProcessBuilder(home().resolve("bin/tidemark").toString());
    call.command().addAll(List.of(arguments));
    call.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return call;
  }

  public static Result run(String... command) {
    return run(new ProcessBuilder(command));
  }

  public static Result run(ProcessBuilder command) {
    return run(command, TIMEOUT);
  }

  public static Result run(ProcessBuilder command, Duration timeout) {
    try {
      // Files rather than pipes, which a daemon that the program starts would keep open.
      File output = File.createTempFile("tidemark-", ".out");
      File errors = File.createTempFile("tidemark-", ".err");
      try {
        Process process = command.redirectOutput(output).redirectError(errors).start();
        process.getOutputStream().close();
        if (!process.waitFor(timeout)) {
          process.destroyForcibly();
          throw new IllegalStateException(command.command() + " did not end in " + timeout);
        }
        return new Result(
            process.exitValue(),
            Files.readString(output.toPath()),
            Files.readString(errors.toPath()));
      } finally {
        Files.delete(output.toPath());
        Files.delete(errors.toPath());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while running " + command.command(), e);
    }
  }
}
