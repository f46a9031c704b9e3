package peers;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rpc.ProtobufMsgFactory;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.storage.log.RocksDBSegmentLogStorage;
import com.alipay.sofa.jraft.util.RpcFactoryHelper;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

final class JRaftReplicas implements Replicas {
  private final List<PeerId> peers = new ArrayList<>();
  private final Node[] nodes;
  private final Machine[] machines;

  /** Null if the inboxes are on the heap. */
  private final RocksDB store;

  /** Each inbox keeps so many messages in RocksDB, or with 0 the inboxes are on the heap. */
  JRaftReplicas(int self, int groups, int basePort, Path dir, int keptOnDisk)
      throws IOException, RocksDBException {
    boolean stored = keptOnDisk > 0;
    for (int s = 0; s < SERVERS; s++) peers.add(new PeerId(HOST, basePort + s));
    tuneRocksDb(groups);
    store = stored ? StoredInboxes.open(Files.createDirectories(dir.resolve("store"))) : null;
    ProtobufMsgFactory.load();
    RpcFactoryHelper.rpcFactory().ensurePipeline();
    RpcServer rpc =
        new BoltRpcServer(new com.alipay.remoting.rpc.RpcServer(HOST, basePort + self, true));
    RaftRpcServerFactory.addRaftRequestProcessors(rpc);
    rpc.init(null);
    // The default pool has no queue: with many busy groups it rejects tasks, and a group then
    // stalls.
    ThreadPoolExecutor closures =
        new ThreadPoolExecutor(4, 4, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
    nodes = new Node[groups];
    machines = new Machine[groups];
    for (int g = 0; g < groups; g++) {
      ThreadPoolsFactory.registerThreadPool("g" + g, closures);
      machines[g] = new Machine(stored ? new StoredInboxes(store, keptOnDisk) : new Inboxes());
      NodeOptions options = options(groups, Files.createDirectories(dir.resolve("g" + g)));
      options.setFsm(machines[g]);
      nodes[g] = new RaftGroupService("g" + g, peers.get(self), options, rpc, true).start(false);
    }
  }

  private NodeOptions options(int groups, Path dir) {
    NodeOptions node = new NodeOptions();
    node.setInitialConf(new Configuration(peers));
    node.setLogUri(dir.resolve("log").toString());
    node.setRaftMetaUri(dir.resolve("meta").toString());
    node.setElectionTimeoutMs(Integer.getInteger("peers.electionMs", node.getElectionTimeoutMs()));
    node.setSharedTimerPool(true);
    node.setSharedElectionTimer(true);
    node.setSharedVoteTimer(true);
    node.setSharedStepDownTimer(true);
    node.setSharedSnapshotTimer(true);
    node.setRpcProcessorThreadPoolSize(3);
    if (Boolean.getBoolean("peers.segmentLog")) {
      node.setServiceFactory(
          new DefaultJRaftServiceFactory() {
            @Override
            public LogStorage createLogStorage(String uri, RaftOptions raft) {
              return RocksDBSegmentLogStorage.builder(uri, raft)
                  .setValueSizeThreshold(0)
                  .setMaxSegmentFileSize(groups <= 10 ? 64 << 20 : 2 << 20)
                  .build();
            }
          });
    }
    RaftOptions raft = node.getRaftOptions();
    raft.setSync(true);
    raft.setSyncMeta(true);
    raft.setOpenStatistics(false);
    raft.setReadOnlyOptions(ReadOnlyOption.ReadOnlyLeaseBased);
    raft.setReplicatorPipeline(true);
    raft.setMaxReplicatorInflightMsgs(
        Integer.getInteger("peers.pipelineDepth", groups <= 10 ? 256 : 1));
    raft.setApplyBatch(Integer.getInteger("peers.applyBatch", 256));
    raft.setDisruptorBufferSize(
        Integer.getInteger("peers.disruptor", groups <= 10 ? 65536 : groups <= 500 ? 8192 : 1024));
    raft.setElectionHeartbeatFactor(
        Integer.getInteger("peers.heartbeatFactor", raft.getElectionHeartbeatFactor()));
    return node;
  }

  /** Each group has its own RocksDB, which reserves a write buffer's worth of disk for its WAL. */
  private static void tuneRocksDb(int groups) {
    RocksDB.loadLibrary();
    StorageOptionsFactory.registerRocksDBOptions(
        RocksDBLogStorage.class,
        StorageOptionsFactory.getDefaultRocksDBOptions()
            .setManifestPreallocationSize(64 << 10)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setMaxFileOpeningThreads(1)
            .setEnableWriteThreadAdaptiveYield(false));
    StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
        RocksDBLogStorage.class,
        new ColumnFamilyOptions()
            .setWriteBufferSize((groups <= 10 ? 64L : groups <= 500 ? 16L : 2L) << 20)
            .setMaxWriteBufferNumber(4)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setLevel0FileNumCompactionTrigger(10)
            .setLevel0SlowdownWritesTrigger(40)
            .setLevel0StopWritesTrigger(80));
  }

  @Override
  public boolean leads(int group) {
    return machines[group].leader;
  }

  @Override
  public void transferLeadership(int group, int toServer) {
    nodes[group].transferLeadershipTo(peers.get(toServer));
  }

  @Override
  public void submit(int group, byte[] command, Consumer<byte[]> reply) {
    if (store != null && StoredInboxes.isRead(command)) read(group, command, reply);
    else nodes[group].apply(new Task(ByteBuffer.wrap(command), new Pending(reply)));
  }

  private void read(int group, byte[] command, Consumer<byte[]> reply) {
    nodes[group].readIndex(
        null,
        // Without a time-out, which would cost each read a timer.
        new ReadIndexClosure(-1) {
          @Override
          public void run(Status status, long index, byte[] context) {
            try {
              reply.accept(status.isOk() ? StoredInboxes.read(store, command) : null);
            } catch (RocksDBException e) {
              throw new IllegalStateException(e);
            }
          }
        });
  }

  private record Pending(Consumer<byte[]> reply) implements Closure {
    @Override
    public void run(Status failure) {
      reply.accept(null);
    }
  }

  private static final class Machine extends StateMachineAdapter {
    private final GroupState inboxes;
    volatile boolean leader;

    Machine(GroupState inboxes) {
      this.inboxes = inboxes;
    }

    @Override
    public void onApply(Iterator entries) {
      for (; entries.hasNext(); entries.next()) {
        byte[] ids = inboxes.apply(entries.getData().duplicate());
        if (entries.done() instanceof Pending pending) pending.reply.accept(ids);
      }
      inboxes.endRun();
    }

    @Override
    public void onLeaderStart(long term) {
      leader = true;
    }

    @Override
    public void onLeaderStop(Status status) {
      leader = false;
    }
  }
}
