package dev.understudy.service.consumers;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.api.Cursor;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.events.EventWriter;
import dev.understudy.service.rows.SystemRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Keeps old events for the groups that are owed them, and counts those that go all the same. */
public final class UnreadEvents implements EventWriter.Readers {
  private final SystemRows store;
  private final Predicate<String> isOwnKey;
  private final boolean hasSpace;
  private final List<Group> groups = new ArrayList<>();

  private static final class Group {
    final String name;
    final GroupRow row;
    final Map<String, Cursor> lagging = new HashMap<>();
    long dropped;
    String droppedKey = "";

    Group(String name, GroupRow row) {
      this.name = name;
      this.row = row;
      row.position().lagging().forEach(owed -> lagging.put(owed.key(), owed.after()));
    }

    boolean isOwed(String key, Cursor event) {
      return event.isAfter(lagging.getOrDefault(key, row.position().through()));
    }
  }

  /** Where disks have no space, writes matter more than a group that is behind. */
  public UnreadEvents(SystemRows store, Predicate<String> isOwnKey, boolean hasSpace) {
    this.store = store;
    this.isOwnKey = isOwnKey;
    this.hasSpace = hasSpace;
    GroupRows.all(store).forEach((name, row) -> groups.add(new Group(name, row)));
  }

  @Override
  public boolean letGo(byte[] keyBytes, Cursor event, long overdueMillis) {
    if (groups.isEmpty()) {
      return true;
    }
    String key = new String(keyBytes, UTF_8);
    List<Group> owed =
        groups.stream().filter(group -> group.isOwed(key, event) && isOwnKey.test(key)).toList();
    if (owed.isEmpty() || !EventRows.isKept(store, keyBytes, event)) {
      return true;
    } else if (hasSpace
        && owed.stream().anyMatch(group -> overdueMillis <= group.row.settings().holdMillis())) {
      return false;
    }
    for (Group group : owed) {
      group.dropped++;
      group.droppedKey = key;
    }
    return true;
  }

  /** Comes after the last of the events. */
  public void saveCounts() {
    groups.stream()
        .filter(group -> group.dropped > 0)
        .forEach(
            group -> new GroupRows(store, group.name).addDropped(group.dropped, group.droppedKey));
  }
}
