package dev.understudy.simulation;

import dev.understudy.client.Client;
import dev.understudy.client.groups.GroupReader;
import dev.understudy.client.groups.GroupReader.Taken;
import dev.understudy.client.groups.Losses;
import dev.understudy.service.EventType;
import dev.understudy.service.consumers.ConsumerMessage.Kind;
import dev.understudy.service.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A consumer of the group {@link #GROUP} that notes all that it gets. */
final class TestConsumer implements GroupReader.Receiver {
  static final String GROUP = "pushes";

  /** Every delivery, failed or not. */
  final List<Got> got = new ArrayList<>();

  final List<Losses> losses = new ArrayList<>();
  final GroupReader reader;
  String ending = "";

  /** A poller leaves those unacknowledged. */
  Predicate<Got> fails = event -> false;

  private final Kind kind;
  private final EventType type;

  record Got(String key, Object value, String id) {}

  TestConsumer(Client client, Kind kind, Schema schema) {
    this.kind = kind;
    type = EventType.of(schema);
    reader = client.groups().read(GROUP, kind);
    reader.next(100, this);
  }

  /** Takes one batch, and does nothing with it. */
  static void takeOnce(GroupReader reader, Consumer<List<Taken>> then) {
    reader.next(
        100,
        new GroupReader.Receiver() {
          @Override
          public void onEvents(List<Taken> events) {
            then.accept(events);
          }

          @Override
          public void onLosses(Losses told, Runnable heard) {}

          @Override
          public void onEnded(String reason, boolean lacksGroup) {}
        });
  }

  List<Object> valuesOf(String key) {
    return got.stream().filter(each -> each.key.equals(key)).map(Got::value).toList();
  }

  @Override
  public void onEvents(List<Taken> events) {
    Set<String> failedKeys = new HashSet<>();
    for (Taken each : events) {
      Got event = new Got(each.event.key(), type.plain(each.event.value()), each.id.toString());
      if (failedKeys.contains(event.key)) {
        continue;
      }
      got.add(event);
      if (!fails.test(event)) {
        reader.acknowledge(List.of(each), () -> {});
      } else if (kind == Kind.HANDLER) {
        failedKeys.add(event.key);
        reader.reject(each, "it fails at " + event.value);
      }
    }
    reader.next(100, this);
  }

  @Override
  public void onLosses(Losses told, Runnable heard) {
    losses.add(told);
    heard.run();
    reader.next(100, this);
  }

  @Override
  public void onEnded(String reason, boolean lacksGroup) {
    ending = reason;
  }
}
