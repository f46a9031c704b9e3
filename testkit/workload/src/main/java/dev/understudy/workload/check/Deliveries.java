package dev.understudy.workload.check;

import dev.understudy.workload.history.Request;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Looks for deliveries of messages that explain a history which holds none. Each key is put in
 * order with what the others are thought to have sent it, which shows what it has sent in turn.
 * None of that is believed until all the orders have been played together.
 */
final class Deliveries {
  /** Of requests, and of messages, since all are on the heap at once. */
  static final int MOST_CALLS = 200_000;

  /** A round follows messages for one more hop. */
  private static final int MOST_ROUNDS = 32;

  /** How long a message may have been on its way. The search is quickest with the shortest. */
  private static final long[] LAG_NANOS = {50_000_000, 1_000_000_000, 60_000_000_000L};

  private final ModelJudge judge;
  private final Map<String, List<Request>> requests;
  private final Map<String, Order> orders = new TreeMap<>();

  /** A call that a write has sent. */
  record Sent(String to, ByteBuffer command) {}

  /** The same for the key that gets it, with the times between which it was probably sent. */
  record Message(String from, ByteBuffer command, long startNanos, long endNanos) {}

  /** A client's request, or the delivery of a message from that sender. */
  record Call(Request request, @Nullable String sender, ByteBuffer command, List<Sent> sent) {}

  /** Unless it fits all of a key's answers, it is only a guess at what the key has sent. */
  record Order(List<Call> calls, boolean fits) {}

  /** Takes the requests by their keys. */
  Deliveries(ModelJudge judge, Map<String, List<Request>> requests) {
    this.judge = judge;
    this.requests = requests;
  }

  boolean explainAll() {
    Map<String, List<Message>> inboxes = Map.of();
    TreeSet<String> outdated = new TreeSet<>(requests.keySet());
    for (int round = 0; round < MOST_ROUNDS && !outdated.isEmpty(); round++) {
      for (String key : outdated) {
        orders.put(key, orderOf(key, inboxes.getOrDefault(key, List.of())));
      }
      if (orders.values().stream().allMatch(Order::fits) && fitTogether()) {
        return true;
      }
      Map<String, List<Message>> before = inboxes;
      Map<String, List<Message>> now = inboxes();
      outdated.addAll(before.keySet());
      outdated.addAll(now.keySet());
      outdated.removeIf(key -> Objects.equals(before.get(key), now.get(key)));
      inboxes = now;
      if (now.values().stream().mapToLong(List::size).sum() > MOST_CALLS) {
        break;
      }
    }
    return false;
  }

  private Order orderOf(String key, List<Message> inbox) {
    List<Request> own = requests.getOrDefault(key, List.of());
    Order order = judge.orderOf(key, own, inbox, LAG_NANOS[0]);
    for (int i = 1; i < LAG_NANOS.length && !order.fits && !inbox.isEmpty(); i++) {
      order = judge.orderOf(key, own, inbox, LAG_NANOS[i]);
    }
    return order;
  }

  private Map<String, List<Message>> inboxes() {
    Map<String, List<Message>> inboxes = new TreeMap<>();
    orders.forEach(
        (key, order) -> {
          long start = Long.MIN_VALUE;
          long end = Long.MIN_VALUE;
          for (Call call : order.calls) {
            start = Math.max(start, call.request.startNanos());
            for (Sent sent : call.sent) {
              end = Math.max(end, Math.max(start, call.request.endNanos()));
              inboxes
                  .computeIfAbsent(sent.to, none -> new ArrayList<>())
                  .add(new Message(key, sent.command, start, end));
            }
          }
        });
    return inboxes;
  }

  /**
   * Whether each request can take effect before its answer, if each message is delivered only after
   * it is sent, and in its sender's order.
   */
  private boolean fitTogether() {
    Map<String, Player> players = new TreeMap<>();
    orders.forEach((key, order) -> players.put(key, new Player(key, order)));
    Queue<Player> ready = new ArrayDeque<>(players.values());
    for (Player player = ready.poll(); player != null; player = ready.poll()) {
      for (Call call = player.play(); call != null; call = player.play()) {
        for (Sent sent : call.sent) {
          Player target = players.get(sent.to);
          if (target != null) {
            target
                .inboxFrom(player.key)
                .add(new Message(player.key, sent.command, player.nanos, player.nanos));
            ready.add(target);
          }
        }
      }
    }
    return players.values().stream()
        .allMatch(player -> player.left.stream().allMatch(call -> call.sender != null));
  }

  /** One key, which takes each of its calls as early as it can. */
  private static final class Player {
    final String key;
    final Queue<Call> left;
    long nanos = Long.MIN_VALUE;
    private final Map<String, Queue<Message>> bySender = new HashMap<>();

    Player(String key, Order order) {
      this.key = key;
      left = new ArrayDeque<>(order.calls);
    }

    Queue<Message> inboxFrom(String sender) {
      return bySender.computeIfAbsent(sender, none -> new ArrayDeque<>());
    }

    /** Null if the next call cannot take effect. */
    @Nullable Call play() {
      Call call = left.peek();
      if (call == null) {
        return null;
      } else if (call.sender == null) {
        nanos = Math.max(nanos, call.request.startNanos());
        return call.request.answered() && nanos > call.request.endNanos() ? null : left.remove();
      }
      Queue<Message> inbox = inboxFrom(call.sender);
      if (inbox.isEmpty() || !inbox.element().command.equals(call.command)) {
        return null;
      }
      nanos = Math.max(nanos, inbox.remove().startNanos);
      return left.remove();
    }
  }
}
