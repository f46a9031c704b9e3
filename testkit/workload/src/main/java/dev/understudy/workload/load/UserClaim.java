package dev.understudy.workload.load;

import dev.understudy.client.Client;
import dev.understudy.client.Outcome;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.inbox.Message;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Gives a load users with no past, since a check starts from an empty service. Loads of the inbox
 * sign a guest book, so the first can keep the plain names. Any other load takes fresh names.
 */
final class UserClaim {
  private static final String GUEST_BOOK = "understudy-loads";
  private static final int PROBED_USERS = 16;
  private static final int MOST_ENTRIES = 10_000;

  private final Environment env;
  private final Client client;
  private final Load load;
  private final Draw draw;
  private final Runnable done;
  private final Timer timeout;
  private boolean finished;

  UserClaim(Environment env, Client client, Load load, Draw draw, Runnable done) {
    this.env = env;
    this.client = client;
    this.load = load;
    this.draw = draw;
    this.done = done;
    timeout =
        env.schedule(
            load.workload instanceof InboxWorkload ? LoadDriver.PATIENCE_NANOS : 0,
            () -> finish(false));
  }

  void start() {
    if (load.workload instanceof InboxWorkload) {
      Call sign = draw.call("append", GUEST_BOOK, load.part.toString());
      client.write(
          sign.key,
          sign.command,
          (outcome, body) -> list(GUEST_BOOK, MOST_ENTRIES, this::onGuestBook));
    }
  }

  /** The other parts of this same load have other users, so they may have signed first. */
  private void onGuestBook(List<Message> entries) {
    long parts =
        entries.stream()
            .map(Message::body)
            .filter(body -> body.endsWith("/" + load.part.count()))
            .distinct()
            .count();
    if (!entries.isEmpty() && parts == entries.get(0).id()) {
      probe(Math.min(PROBED_USERS, load.users));
    } else {
      finish(false);
    }
  }

  /** Someone may have written to the busiest users by hand. */
  private void probe(int users) {
    if (users == 0) {
      finish(true);
      return;
    }
    list(
        draw.of(users - 1).key(),
        1,
        messages -> {
          if (messages.isEmpty()) {
            probe(users - 1);
          } else {
            finish(false);
          }
        });
  }

  @SuppressWarnings("unchecked") // That is what Inbox.list returns.
  private void list(String key, int limit, Consumer<List<Message>> then) {
    Call call = draw.call("list", key, limit);
    client.read(
        key,
        call.command,
        (outcome, body) -> {
          if (outcome == Outcome.OK) {
            then.accept((List<Message>) Objects.requireNonNull(load.method("list").decode(body)));
          } else {
            finish(false);
          }
        });
  }

  private void finish(boolean empty) {
    if (finished) {
      return;
    }
    finished = true;
    timeout.cancel();
    if (!empty) {
      load.setGeneration(1 + (env.random().nextLong() >>> 34));
      env.log(
          Environment.Level.INFO,
          "The cluster may hold earlier data, so this load's users are named like "
              + draw.of(0).key());
    }
    done.run();
  }
}
