package dev.understudy.simulation.operators;

import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.RequestId;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.BoundService;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.erasure.Fences;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.state.machine.EraseKey;
import dev.understudy.state.machine.ReadKey;
import dev.understudy.state.reach.Primaries;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Fills inboxes that the workload does not use and erases them, from a machine that never fails. It
 * then sends what a slow network could still bring: writes from before, and the erasure itself.
 */
public final class ErasingOperator {
  private static final int KEYS = 4;
  private static final long LONGEST_PAUSE_NANOS = 400_000_000;
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final EmulatedCluster cluster;
  private final Environment env;
  private final TypedMethod append;
  private final int partitions;

  public ErasingOperator(World world, EmulatedCluster cluster, BoundService inbox, int partitions) {
    this.cluster = cluster;
    this.partitions = partitions;
    env = world.add("eraser").start();
    append = inbox.contract().method("append");
  }

  public void workFor(Duration time) {
    env.schedule(0, () -> begin(env.nanos() + time.toNanos()));
  }

  private void begin(long endNanos) {
    Switchboard switchboard = new Switchboard(env, 0, Member.NOBODY);
    Primaries primaries = new Primaries(env, switchboard, cluster.managerAddresses, PATIENCE);
    Client[] client = new Client[1];
    Runnable ready =
        () ->
            IntStream.range(0, KEYS)
                .forEach(at -> new Rounds("erased" + at, client[0], primaries, endNanos).next());
    client[0] = Client.start(env, cluster.managerAddresses, ClientSettings.DEFAULTS, ready);
  }

  private final class Rounds {
    private final String key;
    private final Client client;
    private final Primaries primaries;
    private final long endNanos;
    private final int partition;

    Rounds(String key, Client client, Primaries primaries, long endNanos) {
      this.key = key;
      this.client = client;
      this.primaries = primaries;
      this.endNanos = endNanos;
      partition = Partitioning.partitionOf(key, partitions);
    }

    void next() {
      RequestId sent = client.newId();
      RequestId delayed = client.newId();
      Runnable retries = () -> write(delayed, () -> write(sent, this::next));
      write(sent, () -> write(client.newId(), () -> soon(() -> erase(retries))));
    }

    private void erase(Runnable then) {
      primaries.read(
          partition,
          new ReadKey(key),
          page -> {
            EraseKey erase = new EraseKey(key, ReadKey.Page.CODEC.fromBytes(page).erasures());
            send(erase, () -> write(client.newId(), () -> send(erase, then)));
          },
          reason -> soon(then));
    }

    private void send(EraseKey erase, Runnable then) {
      primaries.write(
          partition,
          erase,
          result -> {
            if (EraseKey.isDone(result)) {
              env.reached("a key is erased");
              env.schedule(Fences.ANSWER_MILLIS * 1_000_000, () -> soon(then));
            } else {
              soon(then);
            }
          },
          reason -> soon(then));
    }

    private void write(RequestId id, Runnable then) {
      client.write(id, key, append.encode(key, "a secret"), (outcome, body) -> soon(then));
    }

    private void soon(Runnable step) {
      if (env.nanos() < endNanos) {
        env.schedule(
            env.random().nextBoolean() ? 0 : env.random().nextLong(LONGEST_PAUSE_NANOS), step);
      }
    }
  }
}
