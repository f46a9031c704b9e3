package dev.understudy.state.reach;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Response;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.machine.SystemCommand;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Takes an operator's commands to partitions' primaries, and repeats each until it is answered. */
public final class Primaries {
  private static final long ATTEMPT_NANOS = 3_000_000_000L;

  /** More would only be refused, or wait at the node until their attempts are over. */
  private static final int OPEN_AT_A_NODE = 1024;

  private static final long PAUSE_STEP_NANOS = 10_000_000;
  private static final long LONGEST_PAUSE_NANOS = 500_000_000;

  public final MemberLocations memberLocations;
  private final Environment env;
  private final Switchboard switchboard;
  private final Duration patience;
  private final Map<Address, Link> links = new HashMap<>();
  private long lastTag;

  /** It gives up on a command after the patience. */
  public Primaries(
      Environment env, Switchboard switchboard, List<Address> managers, Duration patience) {
    this.env = env;
    this.switchboard = switchboard;
    this.patience = patience;
    memberLocations = new MemberLocations(env, switchboard, managers);
  }

  /** Gives either the result, or the reason why there is none. */
  public void read(
      int partition, SystemCommand command, Consumer<byte[]> then, Consumer<String> failed) {
    byte[] bytes = command.encode();
    new Errand(
            partition,
            tag -> new CallMessage.ReadRequest(tag, partition, false, bytes),
            then,
            failed)
        .attempt();
  }

  /** As {@link #read}. The command may run more than once, also after a failure. */
  public void write(
      int partition, SystemCommand command, Consumer<byte[]> then, Consumer<String> failed) {
    // A command that does nothing tells where the partition stands now, so its retry is no repeat.
    new Errand(
            partition,
            tag ->
                new CallMessage.WriteRequest(tag, partition, false, command.toWrite(env.random())),
            then,
            failed)
        .attempt();
  }

  /** The time for an attempt grows, or a slow link would never carry a large command. */
  public static long attemptNanos(int failures) {
    return ATTEMPT_NANOS * Math.min(failures + 1, 10);
  }

  public static long pauseNanos(int failures) {
    return Math.min(LONGEST_PAUSE_NANOS, PAUSE_STEP_NANOS * (failures + 1));
  }

  public String stalled(int partition, String detail) {
    return "partition %d has made no progress for %d s%s. See `status`, and run the command again."
        .formatted(partition, patience.toSeconds(), detail.isEmpty() ? "" : ": " + detail);
  }

  private static Response noAnswer(String reason) {
    return new Response(0, Status.UNCERTAIN, reason.getBytes(StandardCharsets.UTF_8));
  }

  private final class Errand {
    final LongFunction<CallMessage> request;
    int failures;
    Timer timer = () -> {};
    private final int partition;
    private final Consumer<byte[]> then;
    private final Consumer<String> failed;
    private final long beganNanos = env.nanos();

    Errand(
        int partition,
        LongFunction<CallMessage> request,
        Consumer<byte[]> then,
        Consumer<String> failed) {
      this.partition = partition;
      this.request = request;
      this.then = then;
      this.failed = failed;
    }

    void attempt() {
      List<Address> members = memberLocations.known(partition);
      if (members.isEmpty()) {
        onResponse(noAnswer(""));
      } else {
        links.computeIfAbsent(members.get(0), Link::new).send(this);
      }
    }

    void onResponse(Response response) {
      timer.cancel();
      if (response.status() == Status.OK) {
        then.accept(response.body());
        return;
      }
      String text = new String(response.body(), StandardCharsets.UTF_8);
      if (response.status() == Status.INVALID) {
        failed.accept("partition " + partition + " refused: " + text);
      } else if (response.movedTo() != null) {
        failed.accept("the cluster has handed over to " + text);
      } else if (env.nanos() - beganNanos > patience.toNanos()) {
        failed.accept(stalled(partition, response.status() == Status.UNCERTAIN ? text : ""));
      } else {
        if (response.status() != Status.OVERLOADED || failures > 0) {
          memberLocations.doubt(partition);
        }
        env.schedule(pauseNanos(failures++), this::attempt);
      }
    }
  }

  private final class Link implements Channel.Handler<CallMessage> {
    private final Address node;
    private final Channel<CallMessage> channel;
    private final TreeMap<Long, Errand> open = new TreeMap<>();
    private final ArrayDeque<Errand> unsent = new ArrayDeque<>(0);

    Link(Address node) {
      this.node = node;
      channel = switchboard.connect(node, Hello.Purpose.BACKUPS, CallMessage.CODEC, this);
    }

    void send(Errand errand) {
      if (open.size() >= OPEN_AT_A_NODE) {
        unsent.add(errand);
        return;
      }
      open.put(++lastTag, errand);
      errand.timer =
          env.schedule(attemptNanos(errand.failures), () -> end("no answer from " + node));
      channel.send(errand.request.apply(lastTag));
    }

    @Override
    public void onMessage(Channel<CallMessage> from, CallMessage message) {
      if (message instanceof Response response && open.containsKey(response.tag())) {
        Errand answered = open.remove(response.tag());
        if (!unsent.isEmpty()) {
          send(unsent.remove());
        }
        answered.onResponse(response);
      }
    }

    @Override
    public void onClosed(Channel<CallMessage> closed, Channel.Ending ending, String reason) {
      end(reason);
    }

    private void end(String reason) {
      channel.close();
      links.remove(node, this);
      while (!open.isEmpty()) {
        open.pollFirstEntry().getValue().onResponse(noAnswer(reason));
      }
      while (!unsent.isEmpty()) {
        unsent.remove().onResponse(noAnswer(reason));
      }
    }
  }
}
