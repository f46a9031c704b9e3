package dev.understudy.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.erasure.Fences;
import dev.understudy.service.rows.KeptMessage;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.rows.Changes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Follows the messages that wait in one partition, to tell which of them an erasure has taken. */
final class PutOffMessages {
  private final Map<Pair, List<Waiting>> queues = new LinkedHashMap<>();

  private record Pair(ByteBuffer from, String to) {}

  private static final class Waiting {
    final byte[] name;
    final Parcel.Message message;
    boolean isErased;

    Waiting(byte[] name, Parcel.Message message) {
      this.name = name;
      this.message = message;
    }
  }

  /** Gives each erased message when its turn would have come, since others may wait before it. */
  void follow(Entry entry, Consumer<Parcel.Message> onErased) {
    Effect effect = entry.effect();
    if (effect == null || effect.kind() != Effect.Kind.RAN) {
      return;
    }
    Changes.forEachRow(
        entry,
        (group, name, row) -> {
          KeptMessage kept =
              SystemGroups.spaceOf(group) == SystemGroups.Space.TIMERS
                  ? KeptMessage.of(name)
                  : null;
          if (kept == null || kept.hasEverFailed()) {
            return;
          }
          String to = Objects.requireNonNull(SystemGroups.parse(group)).key();
          List<Waiting> queue =
              queues.computeIfAbsent(
                  new Pair(ByteBuffer.wrap(kept.from()), to), first -> new ArrayList<>());
          Waiting known =
              queue.stream()
                  .filter(each -> !each.isErased && Arrays.equals(each.name, name))
                  .findFirst()
                  .orElse(null);
          if (row != null && known == null) {
            byte[] call = TimerRow.decode(row.toBytes()).call();
            queue.add(new Waiting(name, new Parcel.Message(kept.from(), to.getBytes(UTF_8), call)));
          } else if (row == null && known != null && erases(entry) && !fires(entry, name)) {
            known.isErased = true;
          } else if (row == null) {
            queue.remove(known);
          }
          while (!queue.isEmpty() && queue.get(0).isErased) {
            onErased.accept(queue.remove(0).message);
          }
        });
  }

  private static boolean erases(Entry entry) {
    boolean[] hasFence = {false};
    Changes.forEachRow(entry, (group, name, row) -> hasFence[0] |= Fences.areKeptIn(group));
    return hasFence[0];
  }

  private static boolean fires(Entry entry, byte[] name) {
    Write write = entry.write();
    return write != null
        && SystemCommand.in(write) instanceof Fire fire
        && Arrays.equals(fire.name(), name);
  }
}
