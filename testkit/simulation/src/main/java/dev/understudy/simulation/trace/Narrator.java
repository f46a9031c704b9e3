package dev.understudy.simulation.trace;

import dev.understudy.client.RequestId;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.state.machine.SystemCommand;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells the trace, and the timeline if there is one, what a node or manager does. */
public class Narrator implements Observer {
  private final Environment env;
  private final String process;
  private final Function<Entry, String> describe;
  private final @Nullable Consumer<BiConsumer<Timeline, Long>> timeline;
  private final LongSupplier processNanos;

  /**
   * Narrates one process.
   *
   * @param timeline takes a drawing, and gives it the timeline and the time on that
   * @param processNanos the process's own clock
   */
  public Narrator(
      Environment env,
      String process,
      Function<Entry, String> describe,
      @Nullable Consumer<BiConsumer<Timeline, Long>> timeline,
      LongSupplier processNanos) {
    this.env = env;
    this.process = process;
    this.describe = describe;
    this.timeline = timeline;
    this.processNanos = processNanos;
  }

  /** An entry's call and id, in a few words. */
  public static String describe(Schema schema, Entry entry) {
    Write write = entry.write();
    if (!entry.carried().isEmpty()) {
      return entry.carried().stream()
          .map(each -> describe(schema, each))
          .collect(Collectors.joining(", "));
    } else if (write == null) {
      return "an entry without a write";
    }
    SystemCommand command = SystemCommand.in(write);
    if (command != null) {
      byte[] call = command.call();
      return "the system's "
          + command.getClass().getSimpleName()
          + (call == null ? "" : " of " + describe(schema, call));
    }
    return (write.length() == 0 ? "a repeat" : describe(schema, write.command()))
        + " with id "
        + new RequestId(write.client(), write.sequence(), write.issuedMillis());
  }

  public static String describe(Schema schema, byte[] command) {
    if (schema.unknownIn(command) != null) {
      return "a call of a later version";
    }
    Signature method = schema.methodOf(command);
    String arguments = method.plainArguments(command).toString();
    return method.name()
        + "("
        + Trace.shorten(arguments.substring(1, arguments.length() - 1))
        + ")";
  }

  @Override
  public void onConfigured(Config config) {
    if (env.tracing()) {
      env.trace(config.partition(), new Step.Configured(config));
    }
    if (timeline != null) {
      timeline.accept((lanes, nanos) -> lanes.onConfigured(nanos, process, config));
    }
  }

  @Override
  public void onOpened(Member life) {
    if (env.tracing()) {
      env.trace(-1, "runs as " + life);
    }
  }

  @Override
  public void onStopped() {
    env.trace(-1, "has stopped cleanly");
  }

  @Override
  public void onReset(int partition, long baseIndex, long baseTerm) {
    if (env.tracing()) {
      env.trace(partition, new Step.LogReset(baseIndex, baseTerm));
    }
  }

  @Override
  public void onRemoved(int partition) {
    env.trace(partition, new Step.CopyDeleted());
  }

  @Override
  public void onLogged(int partition, long index, long term) {
    if (env.tracing()) {
      env.trace(partition, new Step.Synced(index, term));
    }
  }

  @Override
  public void onCommitted(Config config, long index, long entryTerm) {
    if (env.tracing()) {
      env.trace(config.partition(), "committed through " + index + " of term " + entryTerm);
    }
  }

  @Override
  public void onRead(int partition, long term, long index, boolean leased) {
    if (env.tracing()) {
      env.trace(
          partition,
          "read at " + index + " in term " + term + (leased ? " on leases" : " after a round"));
    }
  }

  @Override
  public void onApplied(int partition, Entry entry, CallMessage.Status status, byte[] result) {
    if (env.tracing()) {
      env.trace(partition, new Step.Applied(entry.index(), describe.apply(entry), status));
    }
  }

  @Override
  public void onRole(int partition, long term, Activity role) {
    if (env.tracing()) {
      env.trace(partition, new Step.Became(role, term));
    }
    if (timeline != null) {
      timeline.accept((lanes, nanos) -> lanes.onRole(nanos, process, partition, role.toString()));
    }
  }

  @Override
  public void onLease(int peer, long untilNanos) {
    if (timeline != null) {
      long left = untilNanos - processNanos.getAsLong();
      timeline.accept(
          (lanes, nanos) -> lanes.onLease(nanos, nanos + left, process, NodeIds.processName(peer)));
    }
  }

  @Override
  public void onCopied(int partition, long bytes) {
    env.trace(partition, new Step.CopyReceived(bytes));
  }
}
