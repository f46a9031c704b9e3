package dev.understudy.state.imports;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.state.machine.ReadLines;
import dev.understudy.state.machine.RunLine;
import dev.understudy.state.machine.Visit;
import dev.understudy.state.reach.Primaries;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the lines of one part. Each is a {@link RunLine}, so a partition takes its lines in order
 * and notes the last in the same write. The job keeps nothing of its own: a later one sends the
 * first lines again, and learns from their refusal where to go on.
 */
public final class LineJob {
  /** Stands for the reason of a failure that no answer has told of. */
  public static final String FAILED_EARLIER = "its call failed in an earlier attempt";

  /** One partition's callers wait behind so many. */
  private static final int MOST_CALLS_AT_ONCE = 256;

  private static final int ENOUGH_BYTES = 256 << 10;

  private final Environment env;
  private final Primaries primaries;
  private final Survey.Job planned;
  private final long job;
  private final Listener listener;
  private final Map<Integer, Lane> lanes = new HashMap<>();
  private final Map<@Nullable Address, Target> targets = new HashMap<>();
  private List<FailedCall> unnoted = new ArrayList<>();
  private boolean isNoting;
  private long unfinishedLines;
  private boolean hasAllLines;
  private boolean hasEnded;

  /** Hears of each line once. */
  public interface Listener {
    /** Its call has taken effect: now, or else before this job began. */
    void onApplied(Line line, boolean now);

    /** Its call has changed nothing, and the ledger knows so. */
    void onFailed(Line line, String reason);

    void onFinished();

    void onStopped(String reason);
  }

  private record FailedCall(Line line, String reason) {}

  public LineJob(Environment env, Primaries primaries, Survey.Job planned, Listener listener) {
    this.env = env;
    this.primaries = primaries;
    this.listener = listener;
    this.planned = planned;
    job = planned.part.job();
  }

  /** Takes the next of the lines that the job runs. The caller bounds how many are unfinished. */
  public void add(List<Line> lines) {
    unfinishedLines += lines.size();
    lines.forEach(line -> laneOf(line).waiting.add(line));
    lines.forEach(line -> laneOf(line).awaitTurn());
  }

  public void endOfLines() {
    hasAllLines = true;
    finishIfDone();
  }

  private Lane laneOf(Line line) {
    return lanes.computeIfAbsent(line.partition(), Lane::new);
  }

  /** A user may mend a line once it is named, and the file must then still be recognized. */
  private void noteFailures() {
    if (isNoting || unnoted.isEmpty()) {
      return;
    }
    List<FailedCall> calls = unnoted;
    unnoted = new ArrayList<>();
    isNoting = true;
    Ledger.write(
        primaries,
        calls.stream().map(call -> Ledger.noteOfFailure(planned.part, call.line)).toList(),
        isNoted -> {
          if (!isNoted) {
            stop("another command is importing a different version of the same file");
            return;
          }
          isNoting = false;
          unfinishedLines -= calls.size();
          calls.forEach(call -> listener.onFailed(call.line, call.reason));
          noteFailures();
          finishIfDone();
        },
        this::stop);
  }

  private void finishIfDone() {
    if (hasAllLines && unfinishedLines == 0 && !hasEnded) {
      hasEnded = true;
      listener.onFinished();
    }
  }

  private void stop(String reason) {
    if (!hasEnded) {
      hasEnded = true;
      listener.onStopped(reason);
    }
  }

  /** A node, and the lanes that wait for room at it. */
  private final class Target {
    final Window window = new Window();
    final ArrayDeque<Lane> ready = new ArrayDeque<>();

    void sendMore() {
      while (!hasEnded && !ready.isEmpty() && window.room() > 0) {
        ready.remove().send(this);
      }
    }
  }

  /** The lines of one partition. */
  private final class Lane {
    final int partition;
    final ArrayDeque<Line> waiting = new ArrayDeque<>(2);

    /** Whether it waits for its turn or for an answer. */
    boolean isBusy;

    /** The last line that was finished. */
    private long previous;

    /** What the partition said when it last refused a line. */
    private long passedThrough;

    private Set<Long> failed = Set.of();

    Lane(int partition) {
      this.partition = partition;
    }

    void awaitTurn() {
      if (isBusy) {
        return;
      }
      while (!waiting.isEmpty() && waiting.element().number() <= passedThrough) {
        finishFirst(failed.contains(waiting.element().number()) ? FAILED_EARLIER : null, false);
      }
      noteFailures();
      if (!waiting.isEmpty()) {
        isBusy = true;
        Address primary = primaries.memberLocations.primary(partition);
        Target target = targets.computeIfAbsent(primary, absent -> new Target());
        target.ready.add(this);
        target.sendMore();
      }
    }

    private void finishFirst(@Nullable String failure, boolean now) {
      Line line = waiting.remove();
      previous = line.number();
      if (failure == null) {
        unfinishedLines--;
        listener.onApplied(line, now);
      } else {
        unnoted.add(new FailedCall(line, failure));
      }
    }

    void send(Target target) {
      int most = Math.min(MOST_CALLS_AT_ONCE, target.window.room());
      List<RunLine> batch = new ArrayList<>();
      long last = previous;
      int bytes = 0;
      for (Line line : waiting) {
        if (batch.size() == most || bytes >= ENOUGH_BYTES) {
          break;
        }
        batch.add(
            new RunLine(job, last, line.number(), line.call(), planned.madeMillis(line.number())));
        last = line.number();
        bytes += line.call().length;
      }
      new Batch(target, batch).send();
    }

    /**
     * Lines that travel together. Each is finished as soon as it and all before it are answered.
     */
    private final class Batch {
      private final Target target;
      private final List<RunLine> lines;
      private final long sentNanos = env.nanos();

      /** An empty one says that a call has run before, or has overtaken another. */
      private final byte[] @Nullable [] results;

      private int answered;
      private int finished;

      Batch(Target target, List<RunLine> lines) {
        this.target = target;
        this.lines = lines;
        results = new byte[lines.size()][];
      }

      void send() {
        target.window.onSent(lines.size());
        for (int at = 0; at < lines.size(); at++) {
          int place = at;
          primaries.write(
              partition,
              lines.get(at),
              result -> onAnswered(place, result),
              reason ->
                  stop("line %d has to wait: %s".formatted(lines.get(place).number(), reason)));
        }
      }

      private void onAnswered(int place, byte[] result) {
        results[place] = result;
        for (; finished < results.length; finished++) {
          byte[] next = results[finished];
          if (next == null || next.length == 0) {
            break;
          }
          finishFirst(Visit.failureIn(next), true);
        }
        noteFailures();
        if (++answered < results.length) {
          return;
        }
        target.window.onAnswered(results.length, env.nanos() - sentNanos);
        if (finished == results.length) {
          goOn();
        } else {
          primaries.read(
              partition,
              new ReadLines(job, previous),
              bytes -> onProgress(ReadLines.ANSWER.fromBytes(bytes)),
              LineJob.this::stop);
        }
        target.sendMore();
      }
    }

    private void onProgress(ReadLines.Passed found) {
      if (found.through() < previous) {
        stop(
            "partition %d has lost writes to a recovery. Run the command again."
                .formatted(partition));
        return;
      }
      passedThrough = found.through();
      failed = Set.copyOf(found.failed());
      goOn();
    }

    private void goOn() {
      isBusy = false;
      awaitTurn();
      finishIfDone();
    }
  }
}
