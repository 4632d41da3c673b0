package io.tidemark.checker.history;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** A history on disk: one JSON object a line. */
public final class HistoryFile implements Consumer<Entry>, Closeable {
  private final BufferedWriter out;

  public HistoryFile(Path file) throws IOException {
    out = Files.newBufferedWriter(file);
  }

  /** Reads several files as one, since faults may have been recorded elsewhere. */
  public static History read(List<Path> files) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (Path file : files) {
      try (Stream<String> lines = Files.lines(file)) {
        lines
            .filter(line -> !line.isBlank())
            .forEach(line -> entries.add(JsonMapper.shared().readValue(line, Entry.class)));
      }
    }
    return new History(entries);
  }

  public static String line(Entry entry) {
    return JsonMapper.shared().writeValueAsString(entry);
  }

  @Override
  public void accept(Entry entry) {
    String line = line(entry) + "\n";
    try {
      synchronized (out) {
        out.write(line);
        out.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
