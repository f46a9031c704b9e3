package dev.understudy.workload.report;

import static dev.understudy.env.Nanos.SECOND;

import org.HdrHistogram.Histogram;

/** What clients measured. One loop fills it in; afterwards several are added up. */
public final class Measurements {
  private static final int DIGITS = 2;

  final Histogram writeMicros = new Histogram(DIGITS);
  final Histogram readMicros = new Histogram(DIGITS);
  final Histogram overloadMicros = new Histogram(DIGITS);
  final Seconds seconds = new Seconds();
  final Moments moments = new Moments();
  long ackedWrites;
  long writesInWindow;
  long readsInWindow;
  long timelyInWindow;
  long longestWriteNanos;
  long writesOverSecond;
  long unanswered;
  long refused;

  /** Notes the wait of a request that was due so far into the measured window, however it ended. */
  public void onWait(boolean write, long dueNanos, long nanos, boolean answered) {
    (write ? writeMicros : readMicros).recordValue(Math.max(0, nanos / 1000));
    if (write) {
      seconds.onWait((int) (dueNanos / SECOND), Math.max(0, nanos / 1000));
      moments.onEnded(dueNanos + nanos, nanos);
      ackedWrites += answered ? 1 : 0;
      writesOverSecond += nanos > SECOND ? 1 : 0;
      longestWriteNanos = Math.max(longestWriteNanos, nanos);
    }
  }

  /** Notes an answer that came in the measured window. A backlog cleared later adds to no rate. */
  public void onAnswerInWindow(boolean write) {
    writesInWindow += write ? 1 : 0;
    readsInWindow += write ? 0 : 1;
  }

  /** Notes that such an answer came within the clients' time-out of when its request was due. */
  public void onTimely() {
    timelyInWindow++;
  }

  /** Notes a request, of any phase, whose outcome is not known. */
  public void onUnanswered() {
    unanswered++;
  }

  public void onRefused() {
    refused++;
  }

  /** Notes how long a node took to refuse an attempt, which the client will repeat. */
  public void onOverload(long nanos) {
    overloadMicros.recordValue(Math.max(0, nanos / 1000));
  }

  public void add(Measurements other) {
    writeMicros.add(other.writeMicros);
    readMicros.add(other.readMicros);
    overloadMicros.add(other.overloadMicros);
    seconds.add(other.seconds);
    moments.add(other.moments);
    ackedWrites += other.ackedWrites;
    writesInWindow += other.writesInWindow;
    readsInWindow += other.readsInWindow;
    timelyInWindow += other.timelyInWindow;
    longestWriteNanos = Math.max(longestWriteNanos, other.longestWriteNanos);
    writesOverSecond += other.writesOverSecond;
    unanswered += other.unanswered;
    refused += other.refused;
  }
}
