package peers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.ThreadPool;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

final class RatisReplicas implements Replicas {
  private final List<RaftPeer> peers = new ArrayList<>();
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final RaftServer server;
  private final RaftServer.Division[] divisions;

  RatisReplicas(int self, int groups, int basePort, Path dir) throws IOException {
    for (int s = 0; s < SERVERS; s++) {
      peers.add(
          RaftPeer.newBuilder().setId("s" + s).setAddress(HOST + ":" + (basePort + s)).build());
    }
    server =
        RaftServer.newBuilder()
            .setServerId(peers.get(self).getId())
            .setProperties(properties(groups, basePort + self, dir))
            .setStateMachineRegistry(id -> new Machine())
            .build();
    server.start();
    divisions = new RaftServer.Division[groups];
    for (int g = 0; g < groups; g++) {
      RaftGroup group = RaftGroup.valueOf(RaftGroupId.valueOf(new UUID(1, g)), peers);
      server.groupManagement(
          GroupManagementRequest.newAdd(
              client, server.getId(), calls.incrementAndGet(), group, true));
      divisions[g] = server.getDivision(group.getGroupId());
    }
  }

  private static RaftProperties properties(int groups, int port, Path dir) {
    RaftProperties p = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(p, List.of(dir.toFile()));
    GrpcConfigKeys.Server.setHost(p, HOST);
    GrpcConfigKeys.Server.setPort(p, port);
    GrpcConfigKeys.Server.setAsyncRequestThreadPoolCached(p, false);
    GrpcConfigKeys.Server.setAsyncRequestThreadPoolSize(p, 4);
    GrpcConfigKeys.setFlowControlWindow(p, SizeInBytes.valueOf("8MB"));
    int electionMs = Integer.getInteger("peers.electionMs", 1000);
    Rpc.setTimeoutMin(p, TimeDuration.ONE_MILLISECOND.multiply(electionMs));
    Rpc.setTimeoutMax(p, TimeDuration.ONE_MILLISECOND.multiply(2 * electionMs));
    RaftServerConfigKeys.setSleepDeviationThreshold(
        p, TimeDuration.ONE_MILLISECOND.multiply(2 * electionMs));
    ThreadPool.setClientCached(p, false);
    ThreadPool.setClientSize(p, 1);
    ThreadPool.setServerCached(p, false);
    ThreadPool.setServerSize(p, 1);
    ThreadPool.setProxyCached(p, false);
    ThreadPool.setProxySize(p, 2);
    RaftServerConfigKeys.Write.setElementLimit(p, 65536);
    RaftServerConfigKeys.RetryCache.setExpiryTime(p, TimeDuration.ONE_SECOND);
    Log.setUnsafeFlushEnabled(p, false);
    Log.setLogMetadataEnabled(p, false);
    Log.setForceSyncNum(p, 4096);
    Log.setQueueElementLimit(p, 65536);
    Log.setSegmentCacheNumMax(p, 2);
    Log.setSegmentSizeMax(p, SizeInBytes.valueOf("8MB"));
    Log.setPreallocatedSize(
        p, SizeInBytes.valueOf(groups <= 10 ? "4MB" : groups <= 500 ? "1MB" : "128KB"));
    int batchBytes = groups <= 10 ? 4 << 20 : 256 << 10;
    Log.Appender.setBufferByteLimit(p, SizeInBytes.valueOf(batchBytes));
    Log.setWriteBufferSize(p, SizeInBytes.valueOf(batchBytes + 8));
    for (String key : System.getProperties().stringPropertyNames()) {
      if (key.startsWith("raft.")) p.set(key, System.getProperty(key));
    }
    return p;
  }

  @Override
  public boolean leads(int group) {
    return divisions[group].getInfo().isLeaderReady();
  }

  @Override
  public void transferLeadership(int group, int toServer) {
    try {
      server.transferLeadershipAsync(
          new TransferLeadershipRequest(
              client,
              server.getId(),
              id(group),
              calls.incrementAndGet(),
              peers.get(toServer).getId(),
              3000));
    } catch (IOException e) {
      System.err.println("leadership transfer failed, to be tried again: " + e);
    }
  }

  @Override
  public void submit(int group, byte[] command, Consumer<byte[]> reply) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(id(group))
            .setCallId(calls.incrementAndGet())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(command)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      server
          .submitClientRequestAsync(request)
          .whenComplete(
              (r, error) ->
                  reply.accept(
                      error == null && r.isSuccess()
                          ? r.getMessage().getContent().toByteArray()
                          : null));
    } catch (IOException e) {
      reply.accept(null);
    }
  }

  private RaftGroupId id(int group) {
    return divisions[group].getMemberId().getGroupId();
  }

  private static final class Machine extends BaseStateMachine {
    private final Inboxes inboxes = new Inboxes();

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
      LogEntryProto entry = transaction.getLogEntry();
      byte[] ids =
          inboxes.apply(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      return CompletableFuture.completedFuture(
          Message.valueOf(UnsafeByteOperations.unsafeWrap(ids)));
    }
  }
}
