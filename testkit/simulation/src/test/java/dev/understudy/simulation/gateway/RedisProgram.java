package dev.understudy.simulation.gateway;

import dev.understudy.client.RequestId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A program that pipelines on inboxes of its own through a Redis library. It pauses at any point,
 * for up to longer than a gateway takes to stop, and never repeats a command that got a reply.
 */
public final class RedisProgram {
  /** How often {@link #step} is to be called. */
  public static final int STEP_MILLIS = 10;

  private static final int MOST_UNANSWERED = 300;
  private static final int TIMEOUT_STEPS = 5000 / STEP_MILLIS;

  /** What becomes of unanswered commands when a connection ends. */
  public enum Library {
    /** Sends them again, in front of newer ones. Its program names each write's predecessor. */
    IOREDIS,
    /**
     * Has one pipeline at a time, and sends all of it again, also after 5 s without a reply. Its
     * writes say AFTER NONE.
     */
    REDIS_PY,
    /**
     * Sends them again in any order. Its program names each write's predecessor, and repeats a
     * write that was early.
     */
    SHUFFLES,
    /** Gives them up, and so may write with ID NONE. */
    SENDS_ONCE
  }

  final Library library;
  final List<Sent> made = new ArrayList<>();

  /** What has been made, in the order in which it is sent. */
  private final List<Sent> queue = new ArrayList<>();

  private final Map<String, Sent> lastWrites = new HashMap<>();
  private final EmulatedGateway gateway;
  private final RandomGenerator random;
  private final Supplier<RequestId> ids;
  private final LongSupplier clusterMillis;
  private @Nullable Socket socket;
  private int pipelineStart;
  private int sent;
  private int answered;
  private int pausedSteps;
  private int silentSteps;

  public RedisProgram(
      Library library,
      EmulatedGateway gateway,
      RandomGenerator random,
      Supplier<RequestId> ids,
      LongSupplier clusterMillis) {
    this.clusterMillis = clusterMillis;
    this.library = library;
    this.gateway = gateway;
    this.random = random;
    this.ids = ids;
  }

  public List<String> users() {
    return List.of(library + "-a", library + "-b", library + "-c");
  }

  public boolean isDone() {
    return answered == queue.size();
  }

  /** Sends and reads a little. Only one that is busy makes new commands, and pauses. */
  public void step(boolean busy) {
    if (busy && pausedSteps-- > 0) {
      return;
    }
    int allowed = library == Library.REDIS_PY ? 0 : MOST_UNANSWERED;
    if (busy && queue.size() - answered <= allowed && random.nextInt(100) == 0) {
      makePipeline();
    }
    socket = socket == null ? gateway.connect() : socket;
    if (socket != null) {
      exchange(socket);
    }
    if (!isDone() && random.nextInt(200) == 0) {
      pausedSteps = 1 << random.nextInt(13);
    }
  }

  private void makePipeline() {
    pipelineStart = made.size();
    for (int left = 1 << random.nextInt(8); left > 0; left--) {
      String user = users().get(random.nextInt(users().size()));
      if (library == Library.SHUFFLES) {
        makeFollower(user);
      } else if (random.nextInt(4) == 0) {
        made.add(new Sent(List.of("INBOX.UNREAD", user), null));
      } else if (library == Library.IOREDIS) {
        makeFollower(user);
      } else {
        String id = library == Library.SENDS_ONCE ? "NONE" : ids.get() + " AFTER NONE";
        String body = "m" + made.size();
        String command = "ID %s INBOX.APPEND %s %s".formatted(id, user, body);
        made.add(new Sent(List.of(command.split(" ")), body));
      }
    }
    queue.addAll(made.subList(pipelineStart, made.size()));
  }

  private void makeFollower(String user) {
    Sent last = lastWrites.get(user);
    boolean isOpen =
        queue.subList(answered, queue.size()).stream().anyMatch(each -> each.words.contains(user));
    String after = last != null && (isOpen || last.copies == 0) ? last.words.get(1) : "NONE";
    String body = "m" + made.size();
    made.add(
        new Sent(
            List.of("ID", ids.get().toString(), "AFTER", after, "INBOX.APPEND", user, body), body));
    lastWrites.put(user, made.get(made.size() - 1));
  }

  private void exchange(Socket open) {
    for (int left = random.nextInt(20); left > 0 && sent < queue.size(); left--) {
      Sent next = queue.get(sent++);
      next.copies++;
      next.socket = open;
      open.send(next.words);
    }
    silentSteps = isDone() || !open.replies.isEmpty() ? 0 : silentSteps + 1;
    while (!open.replies.isEmpty()) {
      Sent command = queue.get(answered++);
      command.onReply(open.replies.remove(), clusterMillis.getAsLong());
      if (command.error.equals("EARLY")) {
        queue.add(command);
        queue.subList(sent, queue.size()).sort(Comparator.comparingInt(made::lastIndexOf));
      }
    }
    if (open.closedByGateway || (library == Library.REDIS_PY && silentSteps > TIMEOUT_STEPS)) {
      onEnd(open);
    }
  }

  private void onEnd(Socket ended) {
    if (library == Library.SENDS_ONCE) {
      String meaning = ended.endedInOrder ? "REFUSED" : "UNKNOWN";
      queue.subList(answered, sent).forEach(unanswered -> unanswered.error = meaning);
      answered = sent;
    } else if (library == Library.REDIS_PY && !isDone()) {
      answered = pipelineStart;
    } else if (library == Library.SHUFFLES) {
      Collections.shuffle(queue.subList(answered, queue.size()), new Random(random.nextLong()));
    }
    sent = answered;
    silentSteps = 0;
    ended.closedByClient = true;
    socket = null;
  }
}
