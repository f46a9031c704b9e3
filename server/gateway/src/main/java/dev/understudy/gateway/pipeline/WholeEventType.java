package dev.understudy.gateway.pipeline;

import dev.understudy.client.Client;
import dev.understudy.client.Outcome;
import dev.understudy.service.EventType;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.schema.Schema;
import java.util.List;
import java.util.function.Consumer;

/** In the middle of an upgrade, only the new version knows all of its events' fields. */
final class WholeEventType {
  private WholeEventType() {}

  /** Gives a type that has all of those events. It asks the primary of any that has more. */
  static void find(
      Client client,
      EventType known,
      List<StoredEvent> events,
      Consumer<EventType> then,
      Consumer<Reply.Failure> failed) {
    List<StoredEvent> rest =
        events.stream().dropWhile(event -> known.holdsAllOf(event.value())).toList();
    if (rest.isEmpty()) {
      then.accept(known);
      return;
    }
    StoredEvent first = rest.get(0);
    client.read(
        first.key(),
        Schema.question(),
        (outcome, own) -> {
          EventType later = outcome == Outcome.OK ? known.orLater(Schema.decode(own)) : known;
          if (later.holdsAllOf(first.value())) {
            find(client, later, rest, then, failed);
          } else {
            failed.accept(
                Reply.Failure.refused(
                    "the event %s of '%.60s' has parts of a version that its primary does not run"
                        .formatted(first.cursor(), first.key())));
          }
        });
  }
}
