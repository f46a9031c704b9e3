package dev.understudy.client;

import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import java.util.ArrayDeque;

/**
 * Reads of whole partitions' events that can time out. Their callers ask every partition at once,
 * and with 300,000 the last would spend their time-out in queues. So they wait here for their turn.
 */
final class FeedReads {
  private static final int MOST_UNDER_WAY = 2048;

  private final Watches all;
  private final ArrayDeque<Read> waiting = new ArrayDeque<>(0);
  private int underWay;
  private boolean isStartDue;

  /** The rest would then fail a few at a time, each after a time-out of its own. */
  private boolean hasOneFailed;

  FeedReads(Watches all) {
    this.all = all;
  }

  Watches.Request start(int partition, EventQuery.Part part, Watches.Reader reader) {
    Read read = new Read(partition, part, reader);
    waiting.add(read);
    startSome();
    return read;
  }

  private void startSome() {
    while (!waiting.isEmpty() && (underWay < MOST_UNDER_WAY || hasOneFailed)) {
      waiting.remove().begin();
    }
    hasOneFailed = false;
  }

  /** Not at once, since the reader of the one that has ended may be about to cancel the rest. */
  private void startSoon() {
    if (!isStartDue && !waiting.isEmpty()) {
      isStartDue = true;
      all.env.atEndOfTurn(
          () -> {
            isStartDue = false;
            startSome();
          });
    }
  }

  private final class Read implements Watches.Request, Watches.Reader {
    private final int partition;
    private final int partitions = all.partitions();
    private final Watches.Reader reader;
    private final PageRequest request;
    private boolean isUnderWay;

    Read(int partition, EventQuery.Part part, Watches.Reader reader) {
      this.partition = partition;
      this.reader = reader;
      request = new PageRequest(part, this);
    }

    void begin() {
      if (!request.isOver()) {
        isUnderWay = true;
        underWay++;
        all.placeAgain(partition, request, partitions != all.partitions());
      }
    }

    private void end() {
      if (isUnderWay) {
        isUnderWay = false;
        underWay--;
        startSoon();
      }
    }

    @Override
    public void cancel() {
      request.cancel();
      end();
    }

    @Override
    public void onPage(EventPage page) {
      end();
      reader.onPage(page);
    }

    @Override
    public void onFailed(String reason) {
      hasOneFailed = !waiting.isEmpty();
      end();
      reader.onFailed(reason);
    }
  }
}
