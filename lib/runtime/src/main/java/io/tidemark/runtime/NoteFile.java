package io.tidemark.runtime;

import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Stored;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file with one {@link Stored} record that other nodes know too. So a node goes on if the
 * file is damaged or cannot be written, but not if it is of a later format. Calls block.
 *
 * @param format what the record's field of that name must be
 */
public record NoteFile<T>(Disk disk, String name, Class<T> type, int format) {
  private static final Logger LOG = LoggerFactory.getLogger(NoteFile.class);

  public Optional<T> load() {
    try {
      if (!disk.list().contains(name)) {
        return Optional.empty();
      }
      try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(disk.readAll(name)))) {
        return Optional.of(
            Codec.decodeStored(in.readAllBytes(), type, format, "the file \"" + name + "\""));
      }
    } catch (UncheckedIOException | IOException e) {
      LOG.warn("The file \"{}\" on this node's disk cannot be read", name, e);
      return Optional.empty();
    }
  }

  public void save(T contents) {
    try {
      write(contents);
    } catch (UncheckedIOException e) {
      LOG.warn("The file \"{}\" cannot be saved", name, e);
    }
  }

  /** As {@link #save}, but throws. The file is compressed for the sake of gzip's checksum. */
  public void write(T contents) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(file)) {
      out.write(Codec.encode(contents));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    disk.replace(name, file.toByteArray());
  }
}
