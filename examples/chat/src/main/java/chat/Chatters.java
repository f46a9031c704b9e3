package chat;

import chat.Chat.Message;
import chat.Chat.News;
import chat.Chat.Receipt;
import dev.understudy.api.Cursor;
import dev.understudy.workload.load.Actor;
import dev.understudy.workload.load.Application;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Users who talk in groups of about four, each on a few devices. */
public final class Chatters implements Application<Chat> {
  private static final int GROUP_SIZE = 4;

  private static String groupOf(String user, Actor<Chat> actor) {
    List<String> all = actor.keys();
    return "#" + all.get(Math.floorMod(user.hashCode(), Math.max(1, all.size() / GROUP_SIZE)));
  }

  @Override
  public Map<String, Double> mix() {
    return Map.of("post", 6.0, "read", 3.0, "vanish", 1.0, "schedule", 1.0, "visit", 0.5);
  }

  @Override
  public void prepare(Actor<Chat> actor) {
    String group = groupOf(actor.key(), actor);
    actor.service().join(actor.key(), group);
    actor.service().post(actor.key(), group, "hello", Optional.empty());
  }

  @Override
  public void act(Actor<Chat> actor) {
    Chat chat = actor.service();
    String user = actor.key();
    String group = groupOf(user, actor);
    switch (actor.operation()) {
      case "post" -> chat.post(user, group, actor.body(), Optional.empty());
      case "vanish" -> chat.post(user, group, "vanishes", Optional.of(1L));
      case "schedule" -> chat.schedule(user, group, actor.body(), 1);
      case "read" -> chat.markRead(user, group, actor.service(Groups.class).lastId(group));
      default -> visit(actor, "guest" + actor.random().nextLong());
    }
  }

  private static void visit(Actor<Chat> actor, String guest) {
    String group = "#" + guest;
    actor.service().join(guest, group);
    actor.service().post(guest, group, "passing by", Optional.empty());
    actor.service().schedule(guest, group, "never posted", 1);
    actor.sleep(Duration.ofMillis(actor.random().nextLong(20)));
    actor.service().deleteAccount(guest);
    actor.sleep(Duration.ofMillis(100));
    require(actor.service().messages(guest, group, 0).isEmpty(), guest + " still has messages");
  }

  /** A device of the busiest user, which must be told of each message, in the group's order. */
  @Override
  public void serve(Actor<Chat> actor) {
    String user = actor.keys().get(0);
    long[] lastId = {0};
    for (Cursor cursor = Cursor.OLDEST; ; ) {
      cursor =
          actor.awaitEvents(
              user,
              cursor,
              News.class,
              news ->
                  news.arrived()
                      .ifPresent(
                          message -> {
                            boolean isNext = lastId[0] == 0 || message.id() == lastId[0] + 1;
                            require(isNext, message + " follows " + lastId[0]);
                            lastId[0] = message.id();
                          }));
    }
  }

  /** Each member holds the same messages from its own first on, and the last has its receipts. */
  @Override
  public void check(Actor<Chat> actor) {
    Map<String, List<String>> groups = new TreeMap<>();
    for (String user : actor.keys()) {
      groups.computeIfAbsent(groupOf(user, actor), unused -> new ArrayList<>()).add(user);
    }
    groups.forEach((group, members) -> check(actor.service(), group, members));
  }

  private static void check(Chat chat, String group, List<String> members) {
    List<List<Message>> held = members.stream().map(each -> allOf(chat, each, group)).toList();
    List<Message> longest =
        held.stream().reduce((a, b) -> a.size() < b.size() ? b : a).orElseThrow();
    require(!longest.isEmpty(), group + " has no message");
    require(longest.stream().allMatch(each -> each.until().isEmpty()), "one has not disappeared");
    for (List<Message> own : held) {
      List<Message> tail = longest.subList(longest.size() - own.size(), longest.size());
      require(!own.isEmpty() && own.equals(tail), "the members of " + group + " differ");
    }
    Message last = longest.get(longest.size() - 1);
    List<Receipt> receipts = chat.receipts(last.author(), group, last.id());
    require(receipts.size() == members.size(), last + " has the receipts " + receipts);
  }

  private static List<Message> allOf(Chat chat, String user, String group) {
    List<Message> all = new ArrayList<>();
    for (long id = 0; all.addAll(chat.messages(user, group, id)); ) {
      id = all.get(all.size() - 1).id();
    }
    return all;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
