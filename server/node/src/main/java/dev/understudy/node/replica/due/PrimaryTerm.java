package dev.understudy.node.replica.due;

import dev.understudy.node.replica.LedPartition;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.ReadRight;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.state.PartitionState;
import dev.understudy.state.machine.SystemCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One term of a partition on its primary, as {@link SystemWork} may use it. */
public final class PrimaryTerm {
  private final LedPartition led;
  private final Primary primary;

  /** How many commands it has logged or read in its latest turn. */
  private int calls;

  public PrimaryTerm(LedPartition led) {
    this.led = led;
    primary = led.primary;
  }

  public int partition() {
    return led.number;
  }

  /** The partitions of a stream share it, and all that depends only on it. */
  public Primary primary() {
    return primary;
  }

  /** Whether the partition was idle when its work began, so that there is no need to look. */
  public boolean hasRested() {
    return led.knownIdleUntilMillis != 0;
  }

  /** Comes when {@link SystemWork#awaitsTheState} may have become true. */
  public void awaitTheState() {
    led.awaitTheState();
  }

  public long commitIndex() {
    return led.commitIndex();
  }

  /** Whether the term has committed, so that a read sees all that earlier ones did. */
  public boolean isServing() {
    return primary.isServing();
  }

  /** Whether it is known that no successor had answered a write by that time. */
  public boolean wasSolePrimaryAt(long nanos, long nowNanos) {
    return wasSoleAt(primary, nanos, nowNanos);
  }

  public static boolean wasSoleAt(Primary primary, long nanos, long nowNanos) {
    return primary.isServing()
        && primary.readRight.groundFor(nanos, nowNanos) != ReadRight.Ground.NONE;
  }

  /** Whether a command may be logged now. Reads would wait behind one that cannot be committed. */
  public boolean canRun() {
    return primary.isServing()
        && primary.isAllowedToCommit()
        && primary.canTakeWrites()
        && led.state.exists()
        && !led.state.isBusy()
        && led.writes.canRun()
        && !led.node.parts.clock().cluster.isTentative(false);
  }

  /** The version at which an operator last accepted a loss of the partition's writes, or 0. */
  public long forcedAt() {
    return primary.replica.config().forcedAt();
  }

  /** Whether the members' disks have room for more rows. */
  public boolean mayGrow() {
    return led.writes.mayGrow();
  }

  /** Those of the partition's members. */
  public List<Integer> machines() {
    List<Integer> machines = new ArrayList<>(3);
    for (Member member : primary.replica.config().members()) {
      if (!member.isLogKeeper()) {
        machines.add(NodeIds.machine(member.node()));
      }
    }
    return machines;
  }

  /** A message counts as a waiting write, whether or not it can be logged. */
  public void onMessageOffered() {
    primary.commitWait.noteUnloggedCall();
  }

  /** Runs work that no caller waits for, now or in its turn. By then the term may be over. */
  public void inTurn(Runnable work) {
    led.node.dueTurns.add(this, work);
  }

  /** Repeats what was refused, after at least that pause, if it is then still wanted. */
  public void retry(long pauseNanos, BooleanSupplier isWanted, Runnable work) {
    led.node.dueTurns.retries.after(pauseNanos, isWanted, work);
  }

  /** As {@link #inTurn}, for the rest of a turn, which goes ahead of those that have not begun. */
  void resumeTurn(Runnable work) {
    led.node.dueTurns.addFirst(this, work);
  }

  /** Whether a turn that has logged so many commands may log another. */
  public boolean mayLogAfter(int commands) {
    return commands < DueTurns.LEAST_COMMANDS
        || hasRoom()
        || nanosFor(commands) < DueTurns.SHORT_QUEUE_NANOS;
  }

  /** Runs a turn, and returns how much work that has given the worker. */
  long nanosOf(Runnable turn) {
    long before = queueNanos();
    calls = 0;
    turn.run();
    return Math.min(queueNanos() - before, nanosFor(calls));
  }

  private long nanosFor(int commands) {
    return commands * led.state.laterCallNanos();
  }

  boolean hasRoom() {
    return queueNanos() < DueTurns.SHORT_QUEUE_NANOS;
  }

  /** Whether more calls would only hold up the partition's own callers. */
  public boolean hasOwnQueue() {
    return led.state.ownQueueNanos() >= DueTurns.SHORT_QUEUE_NANOS;
  }

  private long queueNanos() {
    return led.state.queueNanos();
  }

  /** Logs an encoded system command, if it {@link #canRun}, and returns its index. */
  public long log(byte[] command) {
    led.node.host.work.onCall(led.primary);
    calls++;
    return led.writes.runSystem(command);
  }

  /** Runs one as a read, if it {@link #canRun}. The answer waits until all it saw is committed. */
  public void read(SystemCommand command, PartitionState.Answer answer) {
    calls++;
    led.state.read(command.encode(), answer);
  }

  /** Takes room for so many bytes from what the node keeps for requests, if there is any. */
  public boolean tryHold(int bytes) {
    return led.allowance.tryTake(bytes);
  }

  public void release(int bytes) {
    led.allowance.giveBack(bytes);
  }
}
