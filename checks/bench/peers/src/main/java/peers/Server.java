package peers;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;

/**
 * A server process. It answers the driver's commands on standard input, and ends when that closes.
 */
public final class Server {
  private static final byte[] RETRY = new byte[0];
  private static final int TRANSFERS_PER_ROUND = 100;

  private final PrintStream driver;
  private final Replicas replicas;
  private final int self;
  private final int groups;

  private Server(PrintStream driver, Replicas replicas, int self, int groups) {
    this.driver = driver;
    this.replicas = replicas;
    this.self = self;
    this.groups = groups;
  }

  public static void main(String[] args) {
    PrintStream driver = System.out;
    System.setOut(System.err);
    try {
      int self = Integer.parseInt(args[1]);
      int groups = Integer.parseInt(args[2]);
      int port = Integer.parseInt(args[3]);
      Path dir = Path.of(args[4]);
      Replicas replicas =
          switch (args[0]) {
            case "jraft" -> new JRaftReplicas(self, groups, port, dir, Integer.parseInt(args[5]));
            case "ratis" -> new RatisReplicas(self, groups, port, dir);
            default -> throw new IllegalArgumentException("unknown peer " + args[0]);
          };
      new Server(driver, replicas, self, groups).serve(Wire.port(port, self));
    } catch (Throwable e) {
      e.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
    Runtime.getRuntime().halt(0);
  }

  private void serve(int port) throws Exception {
    // High priority, or this one thread is starved by the peer's many and limits how much the peer
    // can batch.
    NioEventLoopGroup loop =
        new NioEventLoopGroup(1, new DefaultThreadFactory("clients", true, Thread.MAX_PRIORITY));
    new ServerBootstrap()
        .group(loop)
        .channel(NioServerSocketChannel.class)
        .childHandler(
            Wire.pipeline(
                (from, call, group, command) -> {
                  if (!replicas.leads(group)) Wire.send(from, call, group, RETRY);
                  else
                    replicas.submit(
                        group,
                        command,
                        ids -> Wire.send(from, call, group, ids == null ? RETRY : ids));
                }))
        .bind(Replicas.HOST, port)
        .sync();
    BufferedReader commands = new BufferedReader(new InputStreamReader(System.in));
    for (String command; (command = commands.readLine()) != null; ) {
      switch (command) {
        case "status" -> status(0);
        case "balance" -> status(TRANSFERS_PER_ROUND);
        case "probe" -> new Thread(this::probe, "probe").start();
        default -> throw new IllegalArgumentException("unknown command " + command);
      }
    }
  }

  /** Group g belongs on server g % 3. Hands over up to the given number of misplaced leaders. */
  private void status(int transfers) {
    int led = 0;
    int placed = 0;
    for (int g = 0; g < groups; g++) {
      if (!replicas.leads(g)) continue;
      led++;
      if (g % Replicas.SERVERS == self) placed++;
      else if (transfers-- > 0) replicas.transferLeadership(g, g % Replicas.SERVERS);
    }
    long gcMs =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(gc -> !gc.getName().contains("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    driver.println("status " + led + " " + placed + " " + Inboxes.APPLIED.sum() + " " + gcMs);
  }

  /**
   * Commits one write in each group as soon as this server leads it, so no client time-out is part
   * of the figure.
   */
  private void probe() {
    byte[] command = ByteBuffer.allocate(Inboxes.RECORD).putInt(-1).array();
    AtomicIntegerArray sent = new AtomicIntegerArray(groups);
    while (true) {
      for (int g = 0; g < groups; g++) {
        int group = g;
        if (sent.get(g) == 1 || !replicas.leads(g)) continue;
        sent.set(g, 1);
        replicas.submit(
            g,
            command,
            ids -> {
              if (ids == null) sent.set(group, 0);
              else driver.println("wrote " + group);
            });
      }
      LockSupport.parkNanos(10_000_000);
    }
  }
}
