package dev.understudy.gateway.pipeline;

import dev.understudy.client.Watches;
import dev.understudy.service.events.EventPage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs one {@code NOW KEY...}, which gives the cursor behind all that each key has emitted. */
final class CursorsForNow {
  private final List<Watches.Request> reads = new ArrayList<>();
  private final String[] cursors;
  private final Consumer<Object> then;
  private int missing;

  private CursorsForNow(int keys, Consumer<Object> then) {
    this.then = then;
    cursors = new String[keys];
    missing = keys;
  }

  /**
   * Throws {@link IllegalArgumentException} if the command is not valid.
   *
   * @param then takes the reply, later
   */
  static void start(Backend backend, Command command, Consumer<Object> then) {
    List<String> keys = IntStream.range(1, command.size()).mapToObj(command::text).toList();
    if (keys.isEmpty()) {
      throw new IllegalArgumentException("syntax error: NOW KEY...");
    }
    // It throws if the service has no events.
    var unused = backend.catalog.eventType();
    keys.forEach(backend.catalog::requireUsualSpelling);
    CursorsForNow all = new CursorsForNow(keys.size(), then);
    for (String key : keys) {
      all.reads.add(backend.client.watches().read(key, null, 1, all.readerAt(all.reads.size())));
    }
  }

  private Watches.Reader readerAt(int position) {
    return new Watches.Reader() {
      @Override
      public void onPage(EventPage page) {
        cursors[position] = page.latest().toString();
        if (--missing == 0) {
          then.accept(List.of(cursors));
        }
      }

      @Override
      public void onFailed(String reason) {
        reads.forEach(Watches.Request::cancel);
        then.accept(Reply.Failure.refused(reason));
      }
    };
  }
}
