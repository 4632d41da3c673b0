import io.tidemark.consensus.*;
import io.tidemark.runtime.*;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.types.NodeId;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/** One of three of our voters, with RatisNode's arguments. The rule always applies. */
public class MicroRaftNode implements ReplicatedLog.StateMachine {
  private final List<Long> ids = new ArrayList<>();
  private boolean leading;

  public static void main(String[] args) throws Exception {
    int self = Integer.parseInt(args[0]);
    int port = Integer.parseInt(args[2]);
    List<NodeId> voters = List.of(new NodeId("n0"), new NodeId("n1"), new NodeId("n2"));
    String address = "127.0.0.1:" + (port + self);
    var platform = new SystemPlatform(new SystemPlatform.Settings(voters.get(self), "trial", address, address, Path.of(args[1])));
    for (int i = 0; i < 3; i++) {
      platform.network().introduce(voters.get(i), "127.0.0.1:" + (port + i));
    }
    if (args[3].equals("create")) {
      ReplicatedLogs.create(platform.disk(), voters);
    }
    Loop loop = platform.newLoop("coordinator");
    var node = new MicroRaftNode();
    ReplicatedLog log = ReplicatedLogs.open(platform, loop, voters, node);
    loop.repeat(Duration.ofMillis(Trial.PAUSE_MILLIS), () -> {
      if (node.leading) {
        log.append(Trial.ownRecord());
      }
    });
    Thread.sleep(Long.MAX_VALUE);
  }

  public void apply(byte[] record) {
    ids.add(ByteBuffer.wrap(record).getLong());
    Trial.applied(ids.getLast());
  }

  public byte[] snapshot() {
    return Codec.encode(ids);
  }

  public void restore(byte[] snapshot) {
    ids.clear();
    for (long id : Codec.decode(snapshot, long[].class)) {
      ids.add(id);
      Trial.applied(id);
    }
  }

  public void leadershipChanged(boolean now) {
    leading = now;
  }
}
