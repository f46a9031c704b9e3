package dev.understudy.gateway.pipeline;

import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** One connection's unanswered commands, in order, and the memory that they hold. */
final class Exchanges implements Budget.ResultHolder {
  /** What a command has taken from the budget covers a result of about this size too. */
  static final int SMALL_RESULT_BYTES = 128;

  static final Reply.Failure RESULT_DROPPED =
      Reply.Failure.ranBut("the gateway had no room for its result");

  /** Enough that the commands which gather during a failover all start at its end. */
  private static final int MOST_COMMANDS = 8192;

  private static final int MOST_BYTES = 8 << 20;

  /** A command that has run keeps this much, or waiting replies would fill the room. */
  private static final int FINISHED_COMMAND_BYTES = 2 * SMALL_RESULT_BYTES;

  private final Budget budget;
  private final ArrayDeque<Exchange> open = new ArrayDeque<>();
  private long answered;
  private long pipelinedBytes;
  private long heldResultBytes;

  Exchanges(Budget budget) {
    this.budget = budget;
  }

  boolean hasRoom() {
    return open.size() < MOST_COMMANDS
        && pipelinedBytes < MOST_BYTES
        && budget.allowsAnother(open.size());
  }

  Exchange add(Command command) {
    Exchange exchange = new Exchange(answered + open.size(), command.bytes());
    budget.onBegun(open.isEmpty());
    open.add(exchange);
    pipelinedBytes += exchange.bytes;
    return exchange;
  }

  /** Results that would find no room are best not asked for. */
  void expectResult(Exchange exchange, int bytes) {
    exchange.expectedResultBytes = bytes;
    pipelinedBytes += bytes;
  }

  void onRan(Exchange exchange) {
    int freedBytes = Math.max(0, exchange.roomBytes - FINISHED_COMMAND_BYTES);
    exchange.roomBytes -= freedBytes;
    budget.commands.giveBack(freedBytes);
  }

  @Nullable Exchange first() {
    return open.peek();
  }

  boolean isFirst(Exchange exchange) {
    return exchange.position == answered;
  }

  void removeFirst() {
    Exchange done = open.remove();
    budget.onAnswered(open.isEmpty());
    answered++;
    pipelinedBytes -= done.bytes + done.expectedResultBytes;
    budget.commands.giveBack(done.roomBytes);
    release(done);
    if (done.kept != null) {
      done.kept.release().run();
    }
  }

  boolean hasUnrepeatable() {
    return open.stream().anyMatch(exchange -> exchange.unrepeatable);
  }

  /** Takes room for a result that must wait, and returns whether there was any. */
  boolean hold(Exchange exchange, boolean repeatable, int bytes) {
    if (!(repeatable
        ? budget.results.takeFromFirstHalf(bytes)
        : budget.takeForResult(this, bytes))) {
      return false;
    }
    exchange.resultBytes = bytes;
    heldResultBytes += bytes;
    budget.resultHolders.add(this);
    return true;
  }

  private void release(Exchange exchange) {
    if (exchange.resultBytes > 0) {
      budget.results.giveBack(exchange.resultBytes);
      heldResultBytes -= exchange.resultBytes;
      exchange.resultBytes = 0;
      if (heldResultBytes == 0) {
        budget.resultHolders.remove(this);
      }
    }
  }

  boolean holdsFewResults() {
    return heldResultBytes <= fewResultBytes();
  }

  long fewResultBytes() {
    return Math.min(MOST_BYTES, budget.results.limit() / 4);
  }

  @Override
  public long heldResultBytes() {
    return heldResultBytes;
  }

  @Override
  public void dropResults(long bytes) {
    long kept = heldResultBytes - bytes;
    Iterator<Exchange> latestFirst = open.descendingIterator();
    while (latestFirst.hasNext() && heldResultBytes > kept) {
      Exchange exchange = latestFirst.next();
      if (exchange.resultBytes > 0) {
        release(exchange);
        exchange.dropResult();
      }
    }
  }
}
