package io.tidemark.runtime.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Turns a file system's failure into one that names the action and the file. */
final class Io {
  interface Action {
    void run() throws IOException;
  }

  interface Call<T> {
    T get() throws IOException;
  }

  private Io() {}

  static void run(String verb, Path path, Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw failure(verb, path, e);
    }
  }

  static <T> T get(String verb, Path path, Call<T> call) {
    try {
      return call.get();
    } catch (IOException e) {
      throw failure(verb, path, e);
    }
  }

  private static UncheckedIOException failure(String verb, Path path, IOException cause) {
    return new UncheckedIOException("cannot " + verb + " " + path + ": " + cause, cause);
  }
}
