package io.tidemark.runner;

import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a test ended, or a class or method that holds tests. A test's JVM writes one on each line.
 *
 * @param id a class's name, or a {@link TestMethod}'s id
 * @param title tells apart the tests of one method
 */
record Outcome(Status status, String id, String title, double seconds, String message) {
  enum Status {
    PASSED,
    FAILED,
    SKIPPED,
    /** The machine is too small for it. */
    LEFT_OUT,
    /** A class or method is through. Its tests have outcomes of their own. */
    ENDED
  }

  static Outcome failure(String id, String message) {
    return new Outcome(Status.FAILED, id, "", 0, message);
  }

  static Outcome parse(String line) {
    String[] fields = line.split("\t", 5);
    return new Outcome(
        Status.valueOf(fields[0]), fields[1], fields[2], Double.parseDouble(fields[3]), fields[4]);
  }

  String line() {
    return Stream.of(status.name(), id, title, Double.toString(seconds), message)
        .map(field -> field.replaceAll("\\s+", " "))
        .collect(Collectors.joining("\t"));
  }

  /** Says whether this tells what became of the method. A class that merely ended does not. */
  boolean accountsFor(TestMethod method) {
    return id.equals(method.id())
        || (status != Status.ENDED && id.equals(TestMethod.classOf(method.id())));
  }
}
