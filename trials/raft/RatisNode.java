import java.io.File;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.*;
import org.apache.ratis.retry.RetryPolicies;
import org.apache.ratis.server.*;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.TimeDuration;

/** One of three Ratis voters. Arguments: number, folder, base port, "create", "stock" or "rule". */
public class RatisNode {
  public static void main(String[] args) throws Exception {
    int self = Integer.parseInt(args[0]);
    int port = Integer.parseInt(args[2]);
    List<RaftPeer> peers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      peers.add(RaftPeer.newBuilder().setId("n" + i).setAddress("127.0.0.1:" + (port + i)).build());
    }
    RaftGroup group = RaftGroup.valueOf(RaftGroupId.valueOf(new UUID(1, 1)), peers);
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(new File(args[1])));
    GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
    GrpcConfigKeys.Server.setPort(properties, port + self);
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, millis(350));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, millis(500));
    if (args[3].equals("rule")) {
      // Ratis cannot run without voting, so the fresh record goes in before its server starts.
      try (RaftClient client = RaftClient.newBuilder().setProperties(properties).setRaftGroup(group)
          .setRetryPolicy(RetryPolicies.retryForeverWithSleep(millis(50))).build()) {
        client.io().send(Message.valueOf(ByteString.copyFrom(Trial.record())));
      }
    }
    RaftServer server = RaftServer.newBuilder().setGroup(group).setServerId(peers.get(self).getId())
        .setProperties(properties)
        .setOption(args[3].equals("create") ? RaftStorage.StartupOption.FORMAT : RaftStorage.StartupOption.RECOVER)
        .setStateMachine(new BaseStateMachine() {
          @Override
          public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
            var entry = transaction.getLogEntry();
            Trial.applied(ByteBuffer.wrap(entry.getStateMachineLogEntry().getLogData().toByteArray()).getLong());
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            return CompletableFuture.completedFuture(Message.EMPTY);
          }
        }).build();
    server.start();
    ClientId client = ClientId.randomId();
    for (long call = 0; ; call++) {
      Thread.sleep(Trial.PAUSE_MILLIS);
      if (server.getDivision(group.getGroupId()).getInfo().isLeaderReady()) {
        server.submitClientRequestAsync(RaftClientRequest.newBuilder().setClientId(client)
            .setServerId(server.getId()).setGroupId(group.getGroupId()).setCallId(call)
            .setMessage(Message.valueOf(ByteString.copyFrom(Trial.ownRecord())))
            .setType(RaftClientRequest.writeRequestType()).build());
      }
    }
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
