package dev.understudy.state.machine;

import dev.understudy.api.Cursor;
import dev.understudy.env.ClusterAddress;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.consumers.GroupPosition;
import dev.understudy.service.consumers.GroupRow;
import dev.understudy.service.consumers.GroupRows;
import dev.understudy.service.consumers.Recoveries;
import dev.understudy.service.events.EventFinder;
import dev.understudy.service.rows.SystemRows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what a primary must know of its partition's consumer groups. It takes its cluster's id. */
public record ListGroups(long cluster) implements SystemCommand {
  public static final Codec<Found> RESULT = Records.codec(Found.class);

  /** Further keys are listed once these are done. */
  private static final int ENOUGH_RETRIED_CHARS = 32 << 10;

  public record Found(Recoveries recoveries, List<Group> groups) {}

  /**
   * One of them.
   *
   * @param next the first event behind its position
   * @param retried where the set-aside events begin that are to be delivered again
   * @param missesPromotion whether it has not heard that this cluster was promoted by force
   */
  public record Group(
      String name,
      GroupRow row,
      @Nullable Cursor next,
      int setAside,
      List<GroupPosition.Owed> retried,
      GroupRows.Dropped dropped,
      boolean missesPromotion) {}

  public byte[] runOn(SystemRows store) {
    List<Group> groups = new ArrayList<>();
    GroupRows.all(store)
        .forEach(
            (name, row) -> {
              GroupRows rows = new GroupRows(store, name);
              List<GroupRows.Note> notes = rows.notesAfter(null);
              groups.add(
                  new Group(
                      name,
                      row,
                      EventFinder.firstAfter(store, row.position().through()),
                      notes.size(),
                      retriedIn(notes),
                      rows.dropped(),
                      row.knownCluster() != cluster && wasPromotedByForce(store)));
            });
    return RESULT.toBytes(new Found(GroupRows.recoveriesIn(store), groups));
  }

  private static List<GroupPosition.Owed> retriedIn(List<GroupRows.Note> notes) {
    Map<String, GroupPosition.Owed> firsts = new LinkedHashMap<>();
    int chars = 0;
    for (GroupRows.Note note : notes) {
      if (note.isRetried() && chars < ENOUGH_RETRIED_CHARS && !firsts.containsKey(note.key())) {
        chars += note.key().length();
        firsts.put(
            note.key(), new GroupPosition.Owed(note.key(), GroupPosition.before(note.cursor())));
      }
    }
    return List.copyOf(firsts.values());
  }

  private boolean wasPromotedByForce(SystemRows store) {
    Mirrored mirrored = Mirrored.in(store);
    return mirrored != null
        && !mirrored.ownAddress().isEmpty()
        && ClusterAddress.idIn(mirrored.ownAddress()) == cluster;
  }
}
