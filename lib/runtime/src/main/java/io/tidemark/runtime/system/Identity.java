package io.tidemark.runtime.system;

import io.tidemark.runtime.net.Creation;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Whose a data folder is. Its file holds one checksummed line twice, so that it survives damage.
 */
record Identity(int format, String clusterId, String node, Creation creation) {
  /** Rises when an earlier release could not read what this one writes anywhere in the folder. */
  static final int FORMAT = 3;

  /** The format that does not name the creation. */
  private static final int FIRST_FORMAT = 1;

  private static final Pattern LINE =
      Pattern.compile(
          "format=([0-9]{1,9}) cluster=(\\S+) node=(\\S+)(?: creation=(\\S*))? crc=[0-9a-f]{8}");

  /** Returns the identity in the first intact line, if there is one. */
  static Optional<Identity> parse(byte[] file) {
    Matcher line = LINE.matcher(new String(file, StandardCharsets.UTF_8));
    while (line.find()) {
      Creation creation =
          line.group(4) == null ? Creation.UNRECORDED : Creation.parse(line.group(4));
      var identity =
          new Identity(Integer.parseInt(line.group(1)), line.group(2), line.group(3), creation);
      if (identity.line().equals(line.group())) {
        return Optional.of(identity);
      }
    }
    return Optional.empty();
  }

  /** Returns the same node's identity in the present format. */
  Identity with(Creation known) {
    return new Identity(FORMAT, clusterId, node, known);
  }

  byte[] toFile() {
    return (line() + "\n").repeat(2).getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public String toString() {
    return "node " + node + " of cluster " + clusterId;
  }

  private String line() {
    String text =
        "format="
            + format
            + " cluster="
            + clusterId
            + " node="
            + node
            + (format == FIRST_FORMAT ? "" : " creation=" + creation);
    var checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
    return "%s crc=%08x".formatted(text, checksum.getValue());
  }
}
