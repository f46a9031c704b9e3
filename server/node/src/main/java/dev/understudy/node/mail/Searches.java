package dev.understudy.node.mail;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Route;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the primaries of partitions that have not answered. It asks their members, who hear of
 * a successor first, so that a failure sends no herd to the managers. The partitions of a stream
 * share a search.
 */
final class Searches {
  private static final long QUICK_GAP_NANOS = 30_000_000;
  private static final long SLOW_GAP_NANOS = 400_000_000;
  private static final int QUICK_ROUNDS = 64;

  /** The managers are asked in one round of so many, and the primary is dialled in another. */
  private static final int MANAGERS_ROUNDS = 16;

  private final Environment env;
  private final PartitionLocations partitionLocations;
  private final MessageRouter messageRouter;
  private final Map<Integer, Search> byPartition = new HashMap<>();

  /** For the nodes that were last found by one. */
  private final Map<Integer, Detour> detours = new HashMap<>();

  private record Detour(int choice, long foundNanos) {
    /** Then the shortest way gets another chance. */
    static final long LIFE_NANOS = 10_000_000_000L;

    boolean isFresh(long nowNanos) {
      return nowNanos - foundNanos < LIFE_NANOS;
    }
  }

  Searches(Environment env, PartitionLocations partitionLocations, MessageRouter messageRouter) {
    this.env = env;
    this.partitionLocations = partitionLocations;
    this.messageRouter = messageRouter;
  }

  /** Null while the partition's primary is in doubt. */
  MessageRouter.@Nullable Way wayTo(int partition) {
    int node = partitionLocations.primaryOf(partition);
    if (node == NodeIds.NONE || isSought(partition)) {
      return null;
    }
    Detour detour = detours.get(node);
    return messageRouter.to(
        node,
        detour != null && detour.isFresh(env.nanos()) ? detour.choice : MessageRouter.SHORTEST);
  }

  private boolean isSought(int partition) {
    return !byPartition.isEmpty()
        && byPartition.containsKey(partitionLocations.firstBeside(partition));
  }

  /** Tells the stream once its target has a primary that answers. */
  void add(OutStream stream) {
    stream.sought = partitionLocations.firstBeside(stream.target);
    Search search = byPartition.get(stream.sought);
    if (search == null) {
      search = new Search(stream.sought);
      byPartition.put(stream.sought, search);
      search.askAround();
    }
    search.streams.add(stream);
  }

  void remove(OutStream stream) {
    Search search = byPartition.get(stream.sought);
    if (search != null && search.streams.remove(stream) && search.streams.isEmpty()) {
      search.end();
    }
  }

  void askManagers(int partition) {
    partitionLocations.askManagers(partition);
  }

  void onNewRoutes(PartitionRanges partitions) {
    for (int partition : partitions.stream().filter(byPartition::containsKey).toArray()) {
      probe(partitionLocations.primaryOf(partition), partition, MessageRouter.SHORTEST);
    }
  }

  void onAnswer(MailMessage.Whereabouts answer) {
    int partition = answer.located().partition();
    partitionLocations.learn(answer.located());
    messageRouter.onAnswer(answer.node(), answer.detour());
    Search search = byPartition.get(partition);
    if (search == null
        || !answer.leads()
        || answer.node() != partitionLocations.primaryOf(partition)) {
      return;
    } else if (answer.detour() == MessageRouter.SHORTEST) {
      detours.remove(answer.node());
    } else {
      env.reached("mail takes a detour");
      detours.put(answer.node(), new Detour(answer.detour(), env.nanos()));
      partitionLocations.doubtRing();
    }
    search.end();
    boolean wasLost = search.rounds > 1 || answer.node() != search.firstAsked;
    search.streams.forEach(stream -> stream.onFound(wasLost));
  }

  private void probe(int node, int partition, int detour) {
    if (node != NodeIds.NONE) {
      messageRouter.to(node, detour).send(new MailMessage.Probe(partition, detour));
    }
  }

  private final class Search {
    final Set<OutStream> streams = new LinkedHashSet<>();
    final int partition;
    final int firstAsked;
    int rounds;
    private int bystander = NodeIds.NONE;
    private @Nullable Timer timer;

    Search(int partition) {
      this.partition = partition;
      firstAsked = partitionLocations.primaryOf(partition);
    }

    void askAround() {
      Route route = partitionLocations.routeOf(partition);
      if (++rounds % MANAGERS_ROUNDS == 0 || route == null) {
        partitionLocations.askManagers(partition);
      }
      if (route != null) {
        probe(route.primary(), partition, MessageRouter.SHORTEST);
        route.backups().forEach(node -> probe(node, partition, MessageRouter.SHORTEST));
        if (rounds > 1) {
          boolean isLastResort = rounds % MANAGERS_ROUNDS == MANAGERS_ROUNDS - 1;
          int detour =
              isLastResort ? MessageRouter.STRAIGHT : env.random().nextInt(Integer.MAX_VALUE);
          probe(route.primary(), partition, detour);
          messageRouter.detourSearch.askAgain(route.primary(), this::probeThrough);
          probeThroughAManager(route.primary());
        }
      }
      if (rounds > MANAGERS_ROUNDS) {
        // All the members that it knows may have left, and the managers may be out of reach.
        bystander = partitionLocations.nodeAfter(bystander);
        probe(bystander, partition, MessageRouter.SHORTEST);
      }
      if (rounds >= QUICK_ROUNDS) {
        messageRouter.detourSearch.step(env.nanos(), this::probeThrough);
      }
      timer =
          env.schedule(rounds < QUICK_ROUNDS ? QUICK_GAP_NANOS : SLOW_GAP_NANOS, this::askAround);
    }

    /** The way that last led there is tried at once, and another only after all quicker ones. */
    private void probeThroughAManager(int node) {
      Detour last = detours.get(node);
      if (last != null && MessageRouter.leadsThroughAManager(last.choice) && rounds == 2) {
        probe(node, partition, last.choice);
      } else if (rounds >= QUICK_ROUNDS && node != NodeIds.NONE) {
        if (last != null && last.isFresh(env.nanos())) {
          probe(node, partition, last.choice);
        }
        int manager = messageRouter.throughManagers.takeTurnToAsk(node);
        if (manager >= 0) {
          probe(node, partition, MessageRouter.throughManager(manager));
        }
      }
    }

    private void probeThrough(int node, int through) {
      probe(node, partition, MessageRouter.through(through));
    }

    void end() {
      Objects.requireNonNull(timer).cancel();
      byPartition.remove(partition);
    }
  }
}
