package dev.understudy.cli.backup;

import dev.understudy.cli.backup.StuckCalls.Remedy;
import dev.understudy.cli.support.Failure;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.EventType;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupPosition;
import dev.understudy.service.consumers.SetAsideEvent;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.state.machine.ManageGroup;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What an operator does about the events that a consumer group has set aside. */
public final class SetAsideEvents {
  private final Partitions partitions;
  private final String group;
  private final @Nullable String key;
  private final @Nullable EventId id;

  /** One of them. */
  public record Line(
      String id, String key, @Nullable Object event, String failure, boolean retrying) {}

  /** Takes those of all keys, or only those of that key, or only the event with that id. */
  public SetAsideEvents(
      Partitions partitions, String group, @Nullable String key, @Nullable EventId id) {
    this.partitions = partitions;
    this.group = GroupCommand.requireName(group);
    this.key = key == null ? null : partitions.schema.keySpelled(key);
    this.id = id;
  }

  /** Shows them, each key's in order, before it treats them. Returns their number. */
  public long treat(Remedy remedy, Consumer<Line> viewer) {
    partitions.requireLevel(Levels.THIRD);
    byte[] found =
        partitions.read(
            Partitioning.partitionOf(group, partitions.count),
            new ManageGroup(new GroupCommand.Describe(group)));
    if (GroupCommand.Describe.Answer.CODEC.fromBytes(found).settings() == null) {
      throw new Failure("there is no consumer group '" + group + "'");
    } else if (id != null) {
      return treatIn(id.partition(partitions.count), remedy, viewer);
    } else if (key != null) {
      return treatIn(Partitioning.partitionOf(key, partitions.count), remedy, viewer);
    }
    return new StuckCalls(partitions)
        .sumOverPartitions("asking the primaries", at -> treatIn(at, remedy, viewer));
  }

  private long treatIn(int partition, Remedy remedy, Consumer<Line> viewer) {
    EventType type = EventType.of(partitions.schema);
    long count = 0;
    for (List<SetAsideEvent> page = pageAfter(partition, null);
        !page.isEmpty();
        page = pageAfter(partition, page.get(page.size() - 1).event())) {
      List<SetAsideEvent> chosen = page.stream().filter(each -> isChosen(each.event())).toList();
      for (SetAsideEvent each : chosen) {
        StoredEvent event = each.event();
        viewer.accept(
            new Line(
                EventId.of(event).toString(),
                event.key(),
                type.plain(event.value()),
                each.failure(),
                each.isRetried()));
      }
      if (remedy != Remedy.NONE && !chosen.isEmpty()) {
        List<GroupCommand.Named> events =
            chosen.stream()
                .map(each -> new GroupCommand.Named(each.event().key(), each.event().cursor()))
                .toList();
        partitions.writeCommand(
            partition,
            new ManageGroup(new GroupCommand.Resolve(group, events, remedy == Remedy.RETRY)));
      }
      count += chosen.size();
    }
    return count;
  }

  private boolean isChosen(StoredEvent event) {
    return (key == null || key.equals(event.key())) && (id == null || id.equals(EventId.of(event)));
  }

  private List<SetAsideEvent> pageAfter(int partition, @Nullable StoredEvent last) {
    GroupPosition.Owed passed =
        last == null ? null : new GroupPosition.Owed(last.key(), last.cursor());
    return SetAsideEvent.LIST.fromBytes(
        partitions.read(partition, new ManageGroup(new GroupCommand.ListSetAside(group, passed))));
  }
}
