package io.tidemark.server.backup;

import io.tidemark.protocol.RestorePoint;
import io.tidemark.query.BackupPages;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.runtime.system.SystemDisk;
import io.tidemark.server.CommandFailure;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A backup's files. Each is a gzip stream of a header and of blocks behind their lengths. The
 * manifest is written last, so a folder that has one is complete.
 */
public record BackupFolder(Path path) {
  private static final int FORMAT = 1;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final String MANIFEST = "manifest.gz";
  private static final String DRAFT = "manifest.draft";

  /**
   * What the backup holds.
   *
   * @param id is in every shard's file, so that two backups' files cannot be mixed
   */
  @Stored("backup-manifest")
  record Manifest(long id, RestorePoint origin) {}

  /** Writes the blocks of one file. */
  interface Blocks<E extends Exception> {
    void writeTo(Sink sink) throws IOException, E;
  }

  /** Takes one block at a time. */
  interface Sink {
    void add(byte[] block) throws IOException;
  }

  /** Only its owner may read it, since the catalog has sources' passwords. */
  void create() throws IOException {
    SystemDisk.createDurably(path);
    try (var files = Files.list(path)) {
      if (files.findAny().isPresent()) {
        throw new CommandFailure(path + " is not empty; name a new folder");
      }
    }
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
  }

  <E extends Exception> void writeShard(long id, int shard, Blocks<E> pages) throws IOException, E {
    write(shardFile(shard), id + shard, pages);
  }

  void writeManifest(Manifest manifest) throws IOException {
    SystemDisk folder = new SystemDisk(path);
    this.<RuntimeException>write(DRAFT, 0, sink -> sink.add(Codec.encode(manifest)));
    // Otherwise a power cut could keep the manifest's name and lose a shard's.
    folder.syncFolder();
    folder.rename(DRAFT, MANIFEST);
    folder.syncFolder();
  }

  Manifest manifest() {
    if (!Files.exists(path.resolve(MANIFEST))) {
      throw new CommandFailure(path + " holds no complete backup: it lacks " + MANIFEST);
    }
    byte[] body = read(MANIFEST, 0, in -> in.readNBytes(in.readInt()));
    try {
      return Codec.decodeStored(body, Manifest.class, path.resolve(MANIFEST).toString());
    } catch (IllegalStateException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()));
    }
  }

  void readShard(long id, int shard, Consumer<byte[]> pages) {
    var _ =
        read(
            shardFile(shard),
            id + shard,
            in -> {
              byte[] page;
              do {
                page = in.readNBytes(in.readInt());
                pages.accept(page);
              } while (BackupPages.next(page) != null);
              return page;
            });
  }

  private <E extends Exception> void write(String name, long tag, Blocks<E> blocks)
      throws IOException, E {
    try (FileChannel file = SystemDisk.createFile(path.resolve(name));
        QuickGzip gzip = new QuickGzip(Channels.newOutputStream(file))) {
      DataOutputStream out = new DataOutputStream(gzip);
      out.writeInt(FORMAT);
      out.writeLong(tag);
      blocks.writeTo(block -> {
        out.writeInt(block.length);
        out.write(block);
      });
      gzip.finish();
      file.force(true);
    }
  }

  private <T> T read(String name, long tag, Body<T> body) {
    Path file = path.resolve(name);
    try {
      // The checksum is at the end, and nothing may be taken in before it has held.
      try (DataInputStream whole = open(file)) {
        whole.transferTo(OutputStream.nullOutputStream());
      }
      try (DataInputStream in = open(file)) {
        int format = in.readInt();
        if (format != FORMAT) {
          throw new CommandFailure(
              "%s has format %d, which needs a later release".formatted(file, format));
        }
        if (in.readLong() != tag) {
          throw new CommandFailure(file + " belongs to another backup or shard");
        }
        return body.read(in);
      }
    } catch (IOException e) {
      throw new CommandFailure("%s is missing or damaged: %s".formatted(file, e));
    }
  }

  private static DataInputStream open(Path file) throws IOException {
    return new DataInputStream(
        new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES)));
  }

  private static String shardFile(int shard) {
    return "shard-%05d.gz".formatted(shard);
  }

  private interface Body<T> {
    T read(DataInputStream in) throws IOException;
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
