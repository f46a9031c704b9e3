package dev.understudy.cli.replay;

import dev.understudy.protocol.Entry;
import dev.understudy.service.erasure.Fences;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.rows.Changes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a service did in some entries, apart from how a node has laid it out. Fences and the
 * outbox's rows depend on the release, the settings and the backlog.
 */
final class Deeds {
  private final List<@Nullable ByteBuffer> changes = new ArrayList<>();
  private final Map<Pair, List<ByteBuffer>> messages = new HashMap<>();

  private record Pair(ByteBuffer from, ByteBuffer to) {}

  static Deeds of(Entry entry) {
    Deeds deeds = new Deeds();
    deeds.add(entry);
    return deeds;
  }

  /** It leaves out a heap service's saved state too, which {@link GroupRun} compares. */
  static Deeds besideHeapState(List<Entry> entries) {
    Deeds deeds = new Deeds();
    for (Entry entry : entries) {
      Changes.forEachRow(
          entry,
          (group, key, value) -> {
            if (!isLayout(group) && !Arrays.equals(group, SystemGroups.heapState())) {
              deeds.changes.add(ByteBuffer.wrap(group));
              deeds.changes.add(ByteBuffer.wrap(key));
              deeds.changes.add(value == null ? null : ByteBuffer.wrap(value.toBytes()));
            }
          });
      deeds.addMessages(entry);
    }
    return deeds;
  }

  private void add(Entry entry) {
    changes.add(ByteBuffer.wrap(Changes.outside(entry, Deeds::isLayout)));
    addMessages(entry);
  }

  private void addMessages(Entry entry) {
    OutboxTable.watch(
        entry,
        new OutboxTable.Watcher() {
          @Override
          public void onAdded(int target, Parcel parcel) {
            for (Parcel.Message each : parcel.messages()) {
              messages
                  .computeIfAbsent(
                      new Pair(ByteBuffer.wrap(each.from()), ByteBuffer.wrap(each.to())),
                      first -> new ArrayList<>())
                  .add(ByteBuffer.wrap(each.call()));
            }
          }

          @Override
          public void onBacklog(int target, @Nullable Backlog backlog) {}
        });
  }

  private static boolean isLayout(byte[] group) {
    SystemGroups.Space space = SystemGroups.spaceOf(group);
    return Fences.areKeptIn(group)
        || space == SystemGroups.Space.OUTBOX
        || space == SystemGroups.Space.BACKLOGS;
  }

  boolean areThoseOf(Deeds other) {
    return changes.equals(other.changes) && messages.equals(other.messages);
  }
}
