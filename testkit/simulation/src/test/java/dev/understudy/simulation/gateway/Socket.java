package dev.understudy.simulation.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.understudy.gateway.pipeline.Backend;
import dev.understudy.gateway.pipeline.Command;
import dev.understudy.gateway.pipeline.Pipeline;
import dev.understudy.gateway.pipeline.Wire;
import java.util.ArrayDeque;
import java.util.List;

/** A connection to the gateway, with what is under way in each direction. */
final class Socket implements Wire {
  private static final int MOST_UNREAD_REPLIES = 50;
  private static final int COMMAND_BYTES = 400;

  final ArrayDeque<List<String>> commands = new ArrayDeque<>();
  final ArrayDeque<Object> replies = new ArrayDeque<>();
  final Pipeline pipeline;
  boolean closedByClient;
  boolean closedByGateway;
  boolean endedInOrder;

  private final Backend backend;
  private boolean reading = true;
  private boolean dropping;
  private boolean wasFull;
  private long lastInputNanos;

  Socket(Backend backend) {
    this.backend = backend;
    pipeline = new Pipeline(backend, this);
  }

  void send(List<String> words) {
    commands.add(words);
    lastInputNanos = backend.env.nanos();
  }

  @Override
  public long inputAgeNanos() {
    return backend.env.nanos() - lastInputNanos;
  }

  /** One turn of the gateway, in which up to that many commands arrive together. */
  void poll(int most) {
    for (int left = reading ? most : 0; left > 0 && !dropping && !commands.isEmpty(); left--) {
      List<byte[]> words = commands.remove().stream().map(word -> word.getBytes(UTF_8)).toList();
      if (backend.budget.commands.take(COMMAND_BYTES)) {
        pipeline.add(Command.of(words, COMMAND_BYTES));
      } else {
        pipeline.drain();
      }
    }
    if (closedByClient && !replies.isEmpty()) {
      pipeline.abandon();
      closedByGateway = true;
    } else if (closedByClient && commands.isEmpty() && !dropping) {
      pipeline.onInputEnded();
    }
    if (wasFull && takesReplies()) {
      wasFull = false;
      pipeline.proceedSoon();
    }
  }

  @Override
  public boolean takesReplies() {
    return replies.size() < MOST_UNREAD_REPLIES;
  }

  @Override
  public void write(Object reply, boolean resp3) {
    assertFalse(closedByGateway, "a reply after the end");
    replies.add(reply);
    wasFull |= !takesReplies();
  }

  @Override
  public void flush() {}

  @Override
  public void adjustReading() {
    reading = pipeline.hasRoom();
  }

  @Override
  public void dropInput(boolean afterNonsense) {
    dropping = true;
  }

  @Override
  public void close() {
    closedByGateway = true;
    endedInOrder = true;
  }

  @Override
  public void reset() {
    closedByGateway = true;
  }

  @Override
  public void fail(Throwable cause) {
    throw new AssertionError(cause);
  }
}
