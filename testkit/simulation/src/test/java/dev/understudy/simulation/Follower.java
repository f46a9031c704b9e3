package dev.understudy.simulation;

import dev.understudy.api.Cursor;
import dev.understudy.client.Client;
import dev.understudy.client.Watches;
import dev.understudy.service.EventType;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows a key's events in a test, until its cursor does not hold. */
final class Follower implements Watches.Reader {
  final List<@Nullable Object> values = new ArrayList<>();
  final List<Cursor> cursors = new ArrayList<>();
  EventPage.Verdict verdict = EventPage.Verdict.HOLDS;

  private final Client client;
  private final String key;
  private Watches.Request request;

  Follower(Client client, String key, @Nullable Cursor after) {
    this.client = client;
    this.key = key;
    request = client.watches().await(key, after, EventQuery.MOST_EVENTS, this);
  }

  void stop() {
    request.cancel();
  }

  @Override
  public void onPage(EventPage page) {
    verdict = page.verdict();
    EventType type = EventType.of(Schema.decode(client.schema()));
    page.events().forEach(event -> values.add(type.plain(event.value())));
    page.events().forEach(event -> cursors.add(event.cursor()));
    if (verdict == EventPage.Verdict.HOLDS) {
      request = client.watches().await(key, page.end(Cursor.OLDEST), EventQuery.MOST_EVENTS, this);
    }
  }

  @Override
  public void onFailed(String reason) {
    throw new AssertionError(reason);
  }
}
