package dev.understudy.node.watch;

import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.service.events.WatchMessage;
import dev.understudy.service.events.WatchMessage.Answer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** One client's connection, and what it watches. */
final class Watcher implements Channel.Handler<WatchMessage> {
  /** A client that is further behind is cut off. It reads what it has missed, at its own pace. */
  private static final long MOST_BACKLOG_BYTES = 2 << 20;

  private static final int BACKLOG_CHECK_BYTES = 64 << 10;
  private static final int SMALL_MESSAGE_BYTES = 32;

  private final Watchers all;
  private final Map<PartitionWatchers, LongHashSet> topics = new LinkedHashMap<>(0);
  private final List<Integer> doubted = new ArrayList<>(0);
  private @Nullable Channel<WatchMessage> channel;
  private int uncheckedBytes;

  Watcher(Watchers all) {
    this.all = all;
  }

  @Override
  public void onOpen(Channel<WatchMessage> opened, Hello hello) {
    channel = opened;
    all.onConnected(this);
  }

  @Override
  public void onMessage(Channel<WatchMessage> from, WatchMessage message) {
    if (message instanceof WatchMessage.Watch watch) {
      send(new WatchMessage.Watching(watch.partition(), watch.serial(), take(watch)), 0);
    } else if (message instanceof WatchMessage.Unwatch unwatch) {
      giveUp(unwatch);
    } else {
      cutOff();
    }
  }

  private Answer take(WatchMessage.Watch watch) {
    if ((long) watch.topics().size() * Watchers.BYTES_A_WATCH > all.freeBytes) {
      return Answer.FULL;
    }
    all.replicas.bringIntoUse(watch.partition());
    PartitionWatchers partitionWatchers = all.audiences.get(watch.partition());
    if (partitionWatchers == null || !partitionWatchers.takesWatches()) {
      return Answer.NOT_SERVING;
    }
    LongHashSet own = topics.computeIfAbsent(partitionWatchers, absent -> new LongHashSet());
    partitionWatchers.join(this);
    for (long topic : watch.topics()) {
      if (own.add(topic)) {
        partitionWatchers.add(topic, this);
      }
    }
    return Answer.TAKEN;
  }

  private void giveUp(WatchMessage.Unwatch unwatch) {
    PartitionWatchers partitionWatchers = all.audiences.get(unwatch.partition());
    LongHashSet own = partitionWatchers == null ? null : topics.get(partitionWatchers);
    if (partitionWatchers == null || own == null) {
      return;
    }
    for (long topic : unwatch.topics()) {
      if (own.remove(topic)) {
        partitionWatchers.remove(topic, this);
      }
    }
    if (own.isEmpty()) {
      topics.remove(partitionWatchers);
      partitionWatchers.leave(this);
    }
  }

  void onTermEnded(PartitionWatchers partitionWatchers) {
    topics.remove(partitionWatchers);
    send(new WatchMessage.Dropped(partitionWatchers.partition), 0);
  }

  void doubt(int partition) {
    doubted.add(partition);
  }

  void pulse() {
    send(new WatchMessage.Pulse(List.copyOf(doubted)), 0);
    doubted.clear();
  }

  void send(WatchMessage message, int eventBytes) {
    Channel<WatchMessage> to = Objects.requireNonNull(channel);
    to.send(message);
    uncheckedBytes += SMALL_MESSAGE_BYTES + eventBytes;
    if (uncheckedBytes >= BACKLOG_CHECK_BYTES) {
      uncheckedBytes = 0;
      if (to.backlogBytes() > MOST_BACKLOG_BYTES) {
        all.env.reached("a slow watcher is cut off");
        cutOff();
      }
    }
  }

  private void cutOff() {
    Objects.requireNonNull(channel).close();
    // An audience may be going through its watchers.
    all.env.atEndOfTurn(this::forget);
  }

  @Override
  public void onClosed(Channel<WatchMessage> closed, Channel.Ending ending, String reason) {
    all.env.atEndOfTurn(this::forget);
  }

  private void forget() {
    all.connected.remove(this);
    topics.forEach(
        (partitionWatchers, own) -> {
          own.forEachLong(topic -> partitionWatchers.remove(topic, this));
          partitionWatchers.leave(this);
        });
    topics.clear();
  }
}
