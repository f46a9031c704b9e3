package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import dev.understudy.api.Cursor;
import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.client.Watches;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.events.EventPage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForcedPromotionEventsTest extends RegionsStories {
  private static final TypedMethod ADD = TwoRegions.SERVICE.contract().method("add");

  /** Reads one event after each write, and stays some events behind what has been pushed to it. */
  private static final class LaggingReader implements Watches.Reader {
    private static final int LAG_EVENTS = 2;

    final List<EventPage> pagesAfterTheLoss = new ArrayList<>();
    private final Client client;
    private Cursor cursor = Cursor.OLDEST;
    private long written;
    private boolean sawTheLoss;

    LaggingReader(Client client) {
      this.client = client;
    }

    void write() {
      client.write(
          "0",
          ADD.encode(0, ++written, ""),
          (outcome, count) -> {
            assertEquals(Outcome.OK, outcome);
            sawTheLoss = !Long.valueOf(written).equals(ADD.decode(count));
            if (written <= LAG_EVENTS) {
              write();
            } else {
              read();
            }
          });
    }

    void read() {
      client.watches().await("0", cursor, 1, this);
    }

    @Override
    public void onPage(EventPage page) {
      if (sawTheLoss) {
        pagesAfterTheLoss.add(page);
      } else {
        cursor = page.end(cursor);
        write();
      }
    }

    @Override
    public void onFailed(String reason) {
      fail(reason);
    }
  }

  @Test
  void aClientThatHasMovedGetsNoEventThatTheSwitchLost() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      regions.finish(regions.enlist(false));
      // It belongs to neither region, so it reaches both during the cut.
      Client client =
          Client.start(
              regions.world.add("client").start(),
              regions.source.cluster.managerAddresses,
              ClientSettings.DEFAULTS,
              () -> {});
      regions.await("the client is ready", client::isReady);
      LaggingReader reader = new LaggingReader(client);
      reader.write();
      regions.run(ofSeconds(1));
      Runnable heal = regions.cutRegions();
      regions.run(ofSeconds(1));
      regions.finish(regions.force());
      heal.run();
      regions.await("a read follows the loss", () -> !reader.pagesAfterTheLoss.isEmpty());
      // Now the key is watched again, so the client looks at its recent pushes before it asks.
      reader.read();
      regions.await("so does another", () -> reader.pagesAfterTheLoss.size() == 2);

      assertEquals(
          List.of(EventPage.Verdict.LOST, EventPage.Verdict.LOST),
          reader.pagesAfterTheLoss.stream().map(EventPage::verdict).toList());
    }
  }
}
