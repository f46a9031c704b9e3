package dev.understudy.simulation.check;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.erasure.RowServices;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.rows.KeptMessage;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.GroupTable;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** A call changes no table, state, timer or event of another service than its own. */
public final class ServicesApart {
  public static final String RULE = "services";

  private final Schema schema;
  private final Verdicts verdicts;

  ServicesApart(Schema schema, Verdicts verdicts) {
    this.schema = schema;
    this.verdicts = verdicts;
  }

  void onFirstApplied(int partition, Entry entry) {
    Effect effect = entry.effect();
    boolean hasRun = entry.write() != null && effect != null && effect.kind() == Effect.Kind.RAN;
    byte[] call = hasRun ? SystemCommand.callOf(entry) : null;
    if (call == null || schema.unknownIn(call) != null) {
      return;
    }
    Signature method = schema.methodOf(call);
    Set<String> touched = new TreeSet<>();
    // A deleted range shows only here.
    GroupTable scratch = new GroupTable(0);
    Changes.apply(
        entry,
        group -> {
          SystemGroups.OfKey owner = SystemGroups.parse(group);
          if (owner == null ? SystemGroups.spaceOf(group) == null : !owner.isShared()) {
            touched.add(owner == null ? ScopedName.decode(group).service() : owner.service());
          }
          return scratch.rows(group);
        });
    Changes.forEachRow(
        entry,
        (group, name, row) -> {
          SystemGroups.Space space = SystemGroups.spaceOf(group);
          if (space == SystemGroups.Space.TIMERS && KeptMessage.of(name) == null) {
            touched.add(ScopedName.decode(name).service());
          } else if (space == SystemGroups.Space.EVENTS && row != null && EventRows.isEvent(name)) {
            touched.add(Objects.requireNonNull(RowServices.of(schema, group, name, row.toBytes())));
          }
        });
    touched.remove(schema.serviceOf(method));
    for (String other : touched) {
      verdicts.broken(
          RULE,
          partition,
          "entry %d, a call of %s, changes rows of %s"
              .formatted(entry.index(), schema.fullNameOf(method), schema.nameOf(other)));
    }
  }
}
