package dev.understudy.service.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.api.Rows;
import dev.understudy.service.consumers.GroupRows;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.events.EventWriter;
import dev.understudy.service.rows.RowLimits;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.rows.TimerTable;
import dev.understudy.service.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** All that one key owns in its partition, in all services or in one. */
public final class KeyRows {
  private static final byte[] FIRST = {};
  private static final byte[] LAST = RowLimits.lastKey();

  /** A partition with so many groups of no key is not searched further for one that has rows. */
  private static final int MOST_UNOWNED = 1000;

  /** About what a change takes beyond the names in it. */
  private static final int CHANGE_BYTES = 32;

  private final SystemRows store;
  private final Schema schema;
  private final List<String> services;
  private final boolean isOfAll;
  private final String key;
  private final byte[] utf8;
  private long changedBytes;

  /** In all services, even those that the schema lacks. */
  public KeyRows(SystemRows store, Schema schema, String key) {
    this(store, schema, key, schema.services(), true);
  }

  /** Only what is known to be that service's. */
  public KeyRows(SystemRows store, Schema schema, String key, String service) {
    this(store, schema, key, List.of(service), false);
  }

  private KeyRows(
      SystemRows store, Schema schema, String key, List<String> services, boolean isOfAll) {
    this.services = services;
    this.isOfAll = isOfAll;
    this.store = store;
    this.schema = schema;
    this.key = key;
    utf8 = key.getBytes(UTF_8);
  }

  /** Why it cannot be known what the key owns, or null if it can. The rest needs null here. */
  public @Nullable String objection() {
    if (!schema.usesStore()) {
      return schema.sharedStateComplaint();
    }
    List<String> doubted =
        services.stream()
            .filter(each -> !schema.groupsAreKeysIn(each) && schema.keyState(each) == null)
            .toList();
    if (doubted.isEmpty()) {
      return null;
    }
    // Another service's groups may be any number, and hide those that are looked for.
    int limit = schema.addedServices().isEmpty() ? MOST_UNOWNED : Integer.MAX_VALUE;
    List<byte[]> unowned = store.groupNames(new byte[0], limit);
    if (unowned.size() >= limit) {
      return schema.sharedRowsComplaint("");
    }
    return unowned.stream()
        .filter(
            name ->
                SystemGroups.spaceOf(name) == null
                    && doubted.contains(ScopedName.decode(name).service())
                    && hasRows(name))
        .map(name -> schema.sharedRowsComplaint(ScopedName.decode(name).service()))
        .findFirst()
        .orElse(null);
  }

  /** Its groups by name. Some may be empty. */
  public NavigableSet<byte[]> groups() {
    NavigableSet<byte[]> groups = new TreeSet<>(Arrays::compareUnsigned);
    for (byte[] name : store.groupNames(SystemGroups.prefixOf(utf8), Integer.MAX_VALUE)) {
      SystemGroups.OfKey owner = SystemGroups.parse(name);
      if (owner != null
          && owner.key().equals(key)
          && (owner.isShared() || isMeant(owner.service()))) {
        groups.add(name);
      }
    }
    for (String service : services) {
      byte[] named = ScopedName.encode(service, key);
      if (schema.groupsAreKeysIn(service) && named.length <= RowLimits.MAX_KEY_BYTES) {
        groups.add(named);
      }
    }
    return groups;
  }

  private boolean isMeant(@Nullable String service) {
    return isOfAll || (service != null && services.contains(service));
  }

  /** Shows the rows of one of those from a row on. */
  public void visit(byte[] group, byte[] from, Rows.Visitor visitor) {
    store.system(group).ascend(from, LAST, visitor);
  }

  /**
   * Removes it all and returns true, unless that takes more than about so many bytes of changes.
   * The feed keeps the events' cursors until they expire, so that its readers can go on from them.
   */
  public boolean erase(long enoughBytes) {
    NavigableSet<byte[]> groups = groups();
    byte[] timers = TimerTable.groupOf(utf8);
    // They go first, so that none fires in a key that has lost a part of its rows.
    if (groups.remove(timers) && !cancelAll(timers, enoughBytes)) {
      return false;
    }
    byte[] events = EventRows.groupOf(utf8);
    boolean sharesEvents = sharesEvents();
    if (sharesEvents && groups.remove(events)) {
      EventRows.blank(store, utf8, services);
    }
    for (byte[] group : groups) {
      if (changedBytes >= enoughBytes) {
        return false;
      }
      empty(group);
    }
    if (sharesEvents) {
      GroupRows.eraseSetAside(store, key, services);
    } else {
      GroupRows.erase(store, key);
    }
    return true;
  }

  /**
   * Follows {@link #erase} where that has left the events their places. It adds a blank one, by
   * which a reader that has got all the others learns of it.
   */
  public void tellReaders(long wallMillis, long dateMillis, long seed) {
    if (sharesEvents()) {
      services.stream()
          .filter(schema::hasEventsIn)
          .forEach(
              each -> new EventWriter(store).emitBlank(utf8, each, wallMillis, dateMillis, seed));
    }
  }

  private boolean sharesEvents() {
    return schema.services().stream().anyMatch(each -> !isMeant(each) && schema.hasEventsIn(each));
  }

  /** One by one, since the due index and the counts of overdue calls follow each. */
  private boolean cancelAll(byte[] group, long enoughBytes) {
    List<byte[]> names = new ArrayList<>();
    visit(
        group,
        FIRST,
        (name, timer) -> {
          if (!isOfAll && !isMeant(RowServices.ofTimer(schema, name, timer))) {
            return true;
          }
          changedBytes += 2L * (CHANGE_BYTES + group.length + name.length);
          return names.add(name) && changedBytes < enoughBytes;
        });
    names.forEach(new TimerTable(store, group)::cancel);
    return changedBytes < enoughBytes;
  }

  private void empty(byte[] group) {
    Rows rows = store.system(group);
    List<byte[]> ends = new ArrayList<>(2);
    rows.ascend(FIRST, LAST, (row, value) -> !ends.add(row));
    if (ends.isEmpty()) {
      return;
    }
    rows.descend(FIRST, LAST, (row, value) -> !ends.add(row));
    if (SystemGroups.spaceOf(group) == SystemGroups.Space.EVENTS) {
      EventRows.deleteHead(rows);
    }
    rows.deleteRange(ends.get(0), ends.get(1));
    changedBytes += CHANGE_BYTES + group.length + ends.get(0).length + ends.get(1).length;
  }

  private boolean hasRows(byte[] group) {
    List<byte[]> first = new ArrayList<>(1);
    visit(group, FIRST, (row, value) -> !first.add(row));
    return !first.isEmpty();
  }
}
