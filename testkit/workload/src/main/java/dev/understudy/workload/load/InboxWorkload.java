package dev.understudy.workload.load;

import dev.understudy.protocol.Write;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Chat traffic. A client marks and deletes near the newest message that it has seen. */
public final class InboxWorkload implements Workload {
  private static final int PAGE = 20;

  /** Room for a message's id, flag and lengths in a result. */
  private static final int MESSAGE_OVERHEAD_BYTES = 32;

  @Override
  public Map<String, Double> mix() {
    return new TreeMap<>(
        Map.of("append", 45.0, "mark_read", 20.0, "delete", 5.0, "list", 15.0, "unread", 15.0));
  }

  @Override
  public String filler() {
    return "append";
  }

  @Override
  public Call call(String operation, Draw draw) {
    return switch (operation) {
      case "append" -> draw.callWithBody("append");
      case "mark_read" -> draw.call("markRead", draw.key(), recentId(draw, 3));
      case "delete" -> draw.call("delete", draw.key(), recentId(draw, PAGE));
      case "list" -> list(draw, PAGE);
      case "unread" -> draw.call("unread", draw.key());
      default -> throw new IllegalArgumentException("the inbox has no operation " + operation);
    };
  }

  @Override
  public List<Call> readBack(Draw draw) {
    return List.of(list(draw, draw.traffic().keep()));
  }

  private static Call list(Draw draw, int wanted) {
    int fitting =
        Write.MAX_COMMAND_BYTES / (draw.traffic().maxBodyBytes() + MESSAGE_OVERHEAD_BYTES);
    return draw.call("list", draw.key(), Math.min(wanted, fitting));
  }

  /** One of the newest few that the client knows of; it guesses at one if it knows of none. */
  private static long recentId(Draw draw, int few) {
    long newest = Math.max(Math.max(1, draw.traffic().preload()), draw.lastFilled());
    return newest - draw.random().nextInt((int) Math.min(few, newest));
  }
}
