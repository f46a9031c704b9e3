package dev.understudy.workload.check;

import dev.understudy.client.Outcome;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.StateMachine;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Makes histories of one key by running the real inbox at a known moment within each request. */
final class Histories {
  int requests = 30;
  int keep = 1000;
  int clients = 4;

  /** Requests begin 1,000 apart on average. They take up to this long to reach the inbox. */
  int delay = 3000;

  /** An answer takes up to this long. */
  int jitter = 3000;

  /**
   * If set, a client gets its answers in order, in batches this far apart, and at least as late.
   */
  int batch;

  /** So many requests, in the middle of the history, are held up and then run in any order. */
  int stalled;

  double unknown;

  /** The request, in the order run, whose write is forgotten, run twice, or whose read is old. */
  int lose = -1;

  int twice = -1;
  int stale = -1;

  /** When each write of the last history really took effect, by its id. */
  final Map<String, Long> tookEffectNanos = new TreeMap<>();

  private record Timed(long start, long runs) {}

  BoundService service() {
    return Services.bind(StoredInbox.class, Map.of("keep", String.valueOf(keep)));
  }

  List<Request> make(long seed) {
    Random random = new Random(seed);
    BoundService service = service();
    ModelStore store = new ModelStore("");
    StateMachine inbox = service.open(store);
    StateMachine old = inbox;
    List<TreeMap<Long, Long>> seen = new ArrayList<>();
    for (int i = 0; i < clients; i++) {
      seen.add(new TreeMap<>(Map.of(-1L, 1L)));
    }
    List<Request> history = new ArrayList<>();
    for (Timed timed : times(random)) {
      int step = history.size();
      int client = random.nextInt(clients);
      long newest = seen.get(client).floorEntry(timed.start).getValue();
      String op = drawOperation(step, random);
      List<Object> args = drawArguments(op, step, newest, random);
      Signature method = service.description().method(op);
      byte[] command =
          ModelJudge.command(
              method, new Request(0, "", op, "u", args, 0, 0, Outcome.OK, null, null));
      old = step == stale - 1 ? service.open(store.copy()) : old;
      boolean known = random.nextDouble() >= unknown;
      StateMachine used =
          step == stale
              ? old
              : step == lose || (!known && random.nextBoolean())
                  ? service.open(store.copy())
                  : inbox;
      Object result =
          method.plainResult(method.write() ? used.write(command, 0, 0) : used.read(command));
      if (method.write() && used == inbox) {
        tookEffectNanos.put("r" + step, timed.runs);
      }
      if (step == twice) {
        result = method.plainResult(inbox.write(command, 0, 0));
      }
      long end =
          batch == 0 ? timed.runs + random.nextInt(jitter + 1) : batchedAnswer(timed.runs, client);
      if (known && op.equals("append")) {
        seen.get(client).put(end, (Long) result);
      }
      history.add(
          new Request(
              client,
              "r" + step,
              op,
              "u",
              args,
              timed.start,
              end,
              known ? Outcome.OK : Outcome.UNKNOWN,
              known ? result : null,
              null));
    }
    history.add(readBack(service, inbox, history));
    return history;
  }

  private long batchedAnswer(long runs, int client) {
    long shift = (long) batch * client / clients;
    return ((runs + shift) / batch + 2) * batch - shift + (runs + shift) % batch / 1000;
  }

  /** A planted fault needs an append to spoil, or a list that shows it. */
  private String drawOperation(int step, Random random) {
    if (step == lose || step == twice || step == stale - 1) {
      return "append";
    } else if (step == stale) {
      return "list";
    }
    int kind = random.nextInt(100);
    return kind < 45
        ? "append"
        : kind < 65 ? "markRead" : kind < 70 ? "delete" : kind < 85 ? "list" : "unread";
  }

  private static List<Object> drawArguments(String op, int step, long newest, Random random) {
    return switch (op) {
      case "append" -> List.of("m" + step);
      case "markRead" -> List.of(newest - random.nextInt(3));
      case "delete" -> List.of(newest - random.nextInt((int) Math.min(20, newest)));
      case "list" -> List.of(20L);
      default -> List.of();
    };
  }

  private Request readBack(BoundService service, StateMachine inbox, List<Request> history) {
    long last = history.stream().mapToLong(Request::endNanos).max().orElseThrow() + 1;
    Signature list = service.description().method("list");
    Object messages = list.plainResult(inbox.read(list.encodePlain(List.of("u", keep))));
    return new Request(
        0, "last", "list", "u", List.of((long) keep), last, last, Outcome.OK, messages, null);
  }

  private List<Timed> times(Random random) {
    List<Timed> times = new ArrayList<>();
    long stallStart = 500L * (requests - stalled);
    long stallEnd = stallStart + 1000L * stalled;
    for (int i = 0; i < requests; i++) {
      long start = 1000L * i + random.nextInt(1000);
      boolean held = start >= stallStart && start < stallEnd;
      times.add(
          new Timed(
              start,
              held ? stallEnd + random.nextInt(30 * stalled) : start + random.nextInt(delay + 1)));
    }
    times.sort(Comparator.comparingLong(Timed::runs));
    return times;
  }
}
