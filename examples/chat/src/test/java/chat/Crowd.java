package chat;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.workload.load.Actor;
import dev.understudy.workload.load.Application;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** A group so large that one write cannot send the longest post to all of its members. */
public final class Crowd implements Application<Chat> {
  private static final String GROUP = "#crowd";
  private static final int LONGEST = 32 << 10;
  private static final List<Integer> LENGTHS = List.of(LONGEST, 1, 2);
  private static final List<String> MEMBERS =
      IntStream.range(0, 270).mapToObj(n -> "member" + n).toList();

  @Override
  public Map<String, Double> mix() {
    return Map.of("look", 1.0);
  }

  @Override
  public void prepare(Actor<Chat> actor) {
    if (actor.key().equals(actor.keys().get(0))) {
      Chat chat = actor.service();
      String author = MEMBERS.get(0);
      MEMBERS.forEach(member -> chat.join(member, GROUP));
      actor.sleep(Duration.ofSeconds(1));
      assertThrows(
          RuntimeException.class,
          () -> chat.post(author, GROUP, "x".repeat(LONGEST + 1), Optional.empty()));
      LENGTHS.forEach(length -> chat.post(author, GROUP, "x".repeat(length), Optional.empty()));
    }
  }

  @Override
  public void act(Actor<Chat> actor) {
    actor.service(Groups.class).lastId(GROUP);
  }

  @Override
  public void check(Actor<Chat> actor) {
    for (String member : MEMBERS) {
      List<Chat.Message> held = actor.service().messages(member, GROUP, 0);
      assertEquals(LENGTHS, held.stream().map(each -> each.text().length()).toList(), member);
    }
  }
}
