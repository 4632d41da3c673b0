package io.tidemark.storage.node;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.ForwardingFile;
import io.tidemark.storage.NoRoom;
import java.nio.ByteBuffer;

/**
 * A new segment that throws {@link NoRoom} before it takes the space that commits need. Its size
 * was only estimated, and others write to the disk meanwhile.
 *
 * @param replacedBytes the size of the files that may go once it is durable
 */
record RoomCheckedFile(Disk.File file, NodeFiles files, long replacedBytes)
    implements ForwardingFile {
  @Override
  public void append(ByteBuffer bytes) {
    if (!files.hasRoomFor(bytes.remaining(), replacedBytes - file.size())) {
      throw new NoRoom("the disk has no room for a segment");
    }
    file.append(bytes);
  }
}
