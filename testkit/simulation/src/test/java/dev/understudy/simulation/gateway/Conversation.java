package dev.understudy.simulation.gateway;

import dev.understudy.gateway.pipeline.Reply;
import java.util.List;
import java.util.Objects;

/** One connection to an {@link EmulatedGateway}, whose commands a story gives. */
public final class Conversation {
  private final Socket socket;

  public Conversation(EmulatedGateway gateway) {
    socket = Objects.requireNonNull(gateway.connect());
  }

  /** Takes commands whose words are parted by blanks. */
  public void send(String... commands) {
    for (String command : commands) {
      socket.send(List.of(command.split(" ", -1)));
    }
  }

  public void hangUp() {
    socket.closedByClient = true;
  }

  public int unreadReplies() {
    return socket.replies.size();
  }

  /** The replies that have come: a result, an error's code, or the values of some events. */
  public List<String> read() {
    List<String> texts = socket.replies.stream().map(Conversation::textOf).toList();
    socket.replies.clear();
    return texts;
  }

  private static String textOf(Object reply) {
    if (reply instanceof Reply.Result result) {
      return String.valueOf(result.method().plainResult(result.encoded()));
    } else if (reply instanceof Reply.Streams streams) {
      return streams.keys().stream()
          .flatMap(List::stream)
          .map(event -> streams.type().plain(event.value()))
          .toList()
          .toString();
    }
    return reply instanceof Reply.Failure failure ? failure.code() : reply.toString();
  }
}
