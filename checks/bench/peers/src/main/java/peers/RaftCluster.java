package peers;

import static peers.Figures.figures;
import static peers.Figures.secondsSince;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Three of {@link Server}, with JRaft or Ratis. */
final class RaftCluster extends Cluster {
  private static final String JVM_FLAGS =
      "-Dorg.apache.ratis.thirdparty.io.netty.tryReflectionSetAccessible=true "
          + "-Dorg.apache.ratis.thirdparty.io.netty.leakDetection.level=disabled "
          + "-Dbolt.channel_write_buf_low_water_mark=33554432 -Dbolt.channel_write_buf_high_water_mark=67108864 "
          + "-Djraft.rpc.closure.threadpool.size.max=4096 -Djraft.internal.closure.threadpool.size.max=4096 "
          + "-Dbolt.tp.min=2 -Dbolt.tp.queue=1000000 -Djraft.append.entries.threads.send=2 -Dorg.slf4j.simpleLogger.defaultLogLevel=error";

  private record Status(int led, int placed, long applied, long gcMs) {}

  private final List<BlockingQueue<Status>> statuses = new ArrayList<>();
  private final Set<Integer> probedGroups = ConcurrentHashMap.newKeySet();
  private final int groups;
  private final int keptOnDisk;

  RaftCluster(Flags flags, Path dir, int keptOnDisk) {
    super(flags, dir);
    groups = flags.number("groups");
    this.keptOnDisk = keptOnDisk;
  }

  @Override
  Client start() throws IOException, InterruptedException {
    List<String> jvmFlags = new ArrayList<>(List.of(JVM_FLAGS.split(" ")));
    jvmFlags.addAll(List.of("-cp", System.getProperty("java.class.path")));
    for (int s = 0; s < Replicas.SERVERS; s++) {
      BlockingQueue<Status> queue = new LinkedBlockingQueue<>();
      statuses.add(queue);
      launch(
          jvmFlags,
          List.of(
              Server.class.getName(),
              flags.get("peer"),
              "" + s,
              "" + groups,
              flags.get("port"),
              dirOf(s).toString(),
              "" + keptOnDisk),
          line -> onLine(line, queue));
    }
    long deadline = startDeadline();
    while (ask("status", deadline).stream().mapToInt(Status::led).sum() < groups) Thread.sleep(50);
    balance(deadline);
    return new RaftClient(flags);
  }

  private void onLine(String line, BlockingQueue<Status> queue) {
    String[] f = line.split(" ");
    switch (f[0]) {
      case "wrote" -> probedGroups.add(Integer.parseInt(f[1]));
      case "status" ->
          queue.add(
              new Status(
                  Integer.parseInt(f[1]),
                  Integer.parseInt(f[2]),
                  Long.parseLong(f[3]),
                  Long.parseLong(f[4])));
      default -> System.err.println(line);
    }
  }

  @Override
  void balance() throws InterruptedException {
    balance(soon());
  }

  private void balance(long deadline) throws InterruptedException {
    while (ask("balance", deadline).stream().mapToInt(Status::placed).sum() < groups)
      Thread.sleep(500);
  }

  @Override
  Map<String, Object> status() throws InterruptedException {
    List<Status> all = ask("status", soon());
    return figures(
        "leaders", all.stream().map(Status::led).toList(),
        "applied", all.stream().map(Status::applied).toList(),
        "gcMsSinceStart", all.stream().map(Status::gcMs).toList());
  }

  private List<Status> ask(String command, long deadline) throws InterruptedException {
    servers.forEach(server -> server.tell(command));
    List<Status> answers = new ArrayList<>();
    while (answers.size() < servers.size()) {
      requireAliveAndBefore(deadline);
      Status status = statuses.get(answers.size()).poll(100, TimeUnit.MILLISECONDS);
      if (status != null) answers.add(status);
    }
    return answers;
  }

  /** Freezes server 0 for good, and times the survivors until each group has committed a write. */
  Map<String, Object> failOver() throws IOException, InterruptedException {
    int led = ask("status", soon()).get(0).led();
    servers.get(0).freeze();
    long start = System.nanoTime();
    servers.subList(1, servers.size()).forEach(server -> server.tell("probe"));
    while (probedGroups.size() < groups && secondsSince(start) < 60) Thread.sleep(2);
    return figures(
        "lastGroupS",
        secondsSince(start),
        "leadersLost",
        led,
        "notRecovered",
        groups - probedGroups.size());
  }

  private static long soon() {
    return System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
  }
}
