package dev.understudy.process.diagnosis;

import dev.understudy.node.calls.CallTimes;
import dev.understudy.node.replica.protocol.SyncTimes;
import dev.understudy.process.support.Json;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.NodeIds;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Writes a line for each of a loop's slow calls, as far as its ration of lines goes. */
final class SlowCallLog {
  /** A stall makes thousands of calls slow, and the first to end are those that explain it. */
  static final int LINES_AT_ONCE = 20;

  private static final long NANOS_FOR_A_LINE = 1_000_000_000;
  private static final int LONGEST_KEY = 200;

  private final int self;
  private final Consumer<String> log;

  /** The ration is whole again at this time. */
  private long rationedUntilNanos = Long.MIN_VALUE;

  private long skipped;

  SlowCallLog(int self, Consumer<String> log) {
    this.self = self;
    this.log = log;
  }

  void add(CallTimes call, Supplier<CallNames> names) {
    long until = Math.max(rationedUntilNanos, call.answeredNanos()) + NANOS_FOR_A_LINE;
    if (until - call.answeredNanos() > LINES_AT_ONCE * NANOS_FOR_A_LINE) {
      skipped++;
      return;
    }
    rationedUntilNanos = until;
    log.accept(lineOf(call, names.get()));
    skipped = 0;
  }

  private String lineOf(CallTimes call, CallNames names) {
    StringBuilder line = new StringBuilder("slow call: ").append(names.method());
    line.append(" in partition ").append(names.partition());
    if (names.requestId() != null) {
      line.append(", request ").append(names.requestId());
    }
    if (names.key() != null) {
      String shown = names.key().substring(0, Math.min(LONGEST_KEY, names.key().length()));
      line.append(", key ").append(Json.escaped(shown));
    }
    if (call.trace() != null) {
      line.append(", trace ").append(call.trace().traceId());
    }
    line.append(", took ").append(millis(call.totalNanos()));
    line.append(": queued ").append(millis(call.queuedNanos()));
    line.append(", running ").append(millis(call.runningNanos()));
    line.append(", reading the disk ").append(millis(call.diskNanos()));
    line.append(", waiting for the commit ").append(millis(call.committingNanos()));
    String separator = " (";
    for (SyncTimes.Sync sync : call.syncs()) {
      line.append(separator).append(sync.node() == self ? "own log" : "backup " + nameOf(sync));
      line.append(sync.wasDropped() ? " dropped after " : " ");
      line.append(millis(sync.nanos() - call.ranNanos()));
      separator = ", ";
    }
    line.append(call.syncs().isEmpty() ? "" : ")");
    if (call.status() != CallMessage.Status.OK) {
      line.append("; it ended as ").append(call.status());
    }
    if (skipped > 0) {
      line.append("; ").append(skipped).append(" slow calls since the last line were not logged");
    }
    return line.toString();
  }

  static String nameOf(SyncTimes.Sync sync) {
    return NodeIds.processName(sync.node());
  }

  private static String millis(long nanos) {
    return String.format(Locale.ROOT, "%.1f ms", Math.max(0, nanos) / 1e6);
  }
}
