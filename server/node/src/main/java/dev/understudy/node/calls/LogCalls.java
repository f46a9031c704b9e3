package dev.understudy.node.calls;

import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Caller;
import dev.understudy.node.replica.Replicas;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.service.Schemas;
import dev.understudy.service.Service;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** An operator's connection that reads committed entries, for an archive or an incident. */
public final class LogCalls implements Channel.Handler<LogMessage> {
  private static final int ANSWER_BYTES = 256 << 10;
  private static final byte[] EMPTY_READ = RestoreStep.bare(0, 0, false).encode();

  private final NodeLog logs;
  private final byte[] ownSchema;
  private final Replicas replicas;
  private final String description;
  private final Supplier<byte[]> enabledSchema;
  private byte[] comparedSchema = {};
  private byte[] writtenSchema = {};
  private boolean isAllEnabled;

  private LogCalls(
      NodeLog logs,
      Replicas replicas,
      Service service,
      String description,
      Supplier<byte[]> enabledSchema) {
    this.enabledSchema = enabledSchema;
    this.logs = logs;
    this.replicas = replicas;

    ownSchema = service.schema();
    this.description = description;
  }

  public static void accept(
      NodeParts parts,
      Replicas replicas,
      Service service,
      String description,
      Supplier<byte[]> enabledSchema) {
    LogCalls calls = new LogCalls(parts.log(), replicas, service, description, enabledSchema);
    parts.switchboard().accept(Hello.Purpose.LOGS, LogMessage.CODEC, () -> calls);
  }

  @Override
  public void onMessage(Channel<LogMessage> from, LogMessage message) {
    if (message instanceof LogMessage.Describe) {
      from.send(new LogMessage.Description(message.tag(), description));
    } else if (message instanceof LogMessage.Trace trace) {
      asPrimary(from, trace.tag(), trace.partition(), readIndex -> trace(from, trace, readIndex));
    } else if (!(message instanceof LogMessage.Ask ask)) {
      from.close();
    } else if (ask.ofPrimary()) {
      asPrimary(from, ask.tag(), ask.partition(), readIndex -> read(from, ask, readIndex));
    } else if (logs.partitions().contains(ask.partition())) {
      read(from, ask, 0);
    } else {
      from.send(new LogMessage.NotNow(ask.tag()));
    }
  }

  /** A read sees all that was acknowledged before it, which may be more than is known committed. */
  private void asPrimary(Channel<LogMessage> from, long askedTag, int asked, LongConsumer then) {
    Caller caller =
        new Caller() {
          @Override
          public void answer(long tag, Status status, byte[] body) {
            if (status == Status.OK) {
              then.accept(RestoreStep.Standing.CODEC.fromBytes(body).position().index());
            } else {
              redirect(tag, asked, status);
            }
          }

          @Override
          public void redirect(long tag, int partition, Status status) {
            from.send(new LogMessage.NotNow(tag));
          }
        };
    if (!replicas.offer(caller, new CallMessage.ReadRequest(askedTag, asked, false, EMPTY_READ))) {
      from.send(new LogMessage.NotNow(askedTag));
    }
  }

  private void trace(Channel<LogMessage> from, LogMessage.Trace trace, long readIndex) {
    PartitionLog log = logs.partition(trace.partition());
    Config config = replicas.configOf(trace.partition());
    from.send(
        config == null || readIndex > log.lastIndex()
            ? new LogMessage.NotNow(trace.tag())
            : new LogMessage.Traced(
                trace.tag(), trace.position().precedesEndOf(log, config), writtenSchema()));
  }

  private void read(Channel<LogMessage> from, LogMessage.Ask ask, long readIndex) {
    PartitionLog log = logs.partition(ask.partition());
    long tag = ask.tag();
    long after = ask.after().index();
    long committed = Math.max(readIndex, log.committedIndex());
    Config config = replicas.configOf(ask.partition());
    if (committed > log.lastIndex()) {
      from.send(new LogMessage.NotNow(tag));
    } else if (ask.ofPrimary() && config != null && config.forcedAt() > ask.after().term()) {
      from.send(new LogMessage.Forked(tag));
    } else if (after < log.baseIndex()) {
      from.send(
          new LogMessage.Gone(tag, new Position(log.baseIndex(), log.termAt(log.baseIndex()))));
    } else if (!ask.after().isIn(log)) {
      from.send(ask.ofPrimary() ? new LogMessage.Forked(tag) : new LogMessage.NotNow(tag));
    } else {
      // A log that was reset for a copy begins after its commit point.
      long endIndex = Math.max(after, committed);
      Position end = new Position(endIndex, log.termAt(endIndex));

      Consumer<List<Entry>> answer =
          entries ->
              from.send(
                  entries.isEmpty() && (after < committed || !ask.ofPrimary())
                      ? new LogMessage.NotNow(tag)
                      : found(ask, committed, entries));
      new Gathering(log, ask.after(), end, answer).goOn();
    }
  }

  /** Fills an answer. One read may give a single entry, and each answer costs a round trip. */
  private static final class Gathering {
    /** Each may wait for the disk, and the asker's patience is limited. */
    private static final int MOST_READS = 8;

    private final PartitionLog log;
    private final Position after;
    private final Position end;
    private final Consumer<List<Entry>> then;
    private final List<Entry> entries = new ArrayList<>();
    private int roomBytes = ANSWER_BYTES;
    private int reads;

    Gathering(PartitionLog log, Position after, Position end, Consumer<List<Entry>> then) {
      this.log = log;
      this.after = after;
      this.end = end;
      this.then = then;
    }

    void goOn() {
      long next = after.index() + entries.size() + 1;
      if (next > end.index() || roomBytes <= 0 || ++reads > MOST_READS) {
        then.accept(entries);
      } else {
        log.read(next, roomBytes, this::onRead);
      }
    }

    private void onRead(List<Entry> read) {
      // The log may have been cut back meanwhile, and filled by another history.
      if (read.isEmpty() || !after.isIn(log) || !end.isIn(log)) {
        then.accept(entries);
        return;
      }
      for (Entry entry : read) {
        if (entry.index() <= end.index()) {
          entries.add(entry);
          roomBytes -= entry.weightBytes();
        }
      }
      goOn();
    }
  }

  private byte[] writtenSchema() {
    byte[] enabled = enabledSchema.get();
    if (!Arrays.equals(enabled, comparedSchema)) {
      comparedSchema = enabled;
      writtenSchema = Schemas.writtenBy(ownSchema, enabled);
      isAllEnabled = Schemas.objection(enabled, ownSchema) == null;
    }
    return writtenSchema;
  }

  /** A term ends with its primary's process, so it never runs more than that one's code has. */
  private LogMessage found(LogMessage.Ask ask, long committed, List<Entry> entries) {
    byte[] schema = writtenSchema();
    Config config = replicas.configOf(ask.partition());
    long coveredTerm =
        isAllEnabled && config != null && config.primary().equals(logs.self()) ? config.term() : 0;
    return new LogMessage.Found(ask.tag(), committed, Entries.of(entries), schema, coveredTerm);
  }

  @Override
  public void onOpen(Channel<LogMessage> opened, Hello hello) {
    opened.sendPieces();
  }

  @Override
  public void onClosed(Channel<LogMessage> closed, Channel.Ending ending, String reason) {}
}
