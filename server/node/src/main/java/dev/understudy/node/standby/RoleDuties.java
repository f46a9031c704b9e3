package dev.understudy.node.standby;

import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a node does for its cluster's {@link Role}: it tells partitions that have forgotten it,
 * stops earlier clusters, and finds what the managers have yet to hear.
 */
public final class RoleDuties {
  private static final long REVIEW_NANOS = 500_000_000;
  private static final int ASKED_AT_ONCE = 64;
  private static final AskStation ASK = new AskStation(false);

  private final NodeParts parts;
  private final Mirrors mirrors;

  /** By the number of their log. */
  private final Map<Integer, Round> rounds = new TreeMap<>();

  private final Set<Integer> asked = new TreeSet<>();
  private final Map<Role.Elder, StopNotice> notices = new LinkedHashMap<>();

  /** The streams that were here at the start, of which no partition has shown its mode yet. */
  private final Set<Integer> unsampled = new TreeSet<>();

  private boolean hasStartedInARestore;
  private Role role = Role.UNKNOWN;
  private @Nullable RoleChange news;
  private long reviewNanos;

  /** The partitions of one log that have yet to be found to fit the role in a term. */
  private static final class Round {
    final long term;
    final Set<Integer> unproven = new TreeSet<>();
    final ArrayDeque<Integer> unasked = new ArrayDeque<>(1);

    Round(Config config) {
      term = config.term();
      config.partitions().stream().forEach(unproven::add);
    }
  }

  public RoleDuties(Mirrors mirrors) {
    this.mirrors = mirrors;
    parts = mirrors.parts;
    reviewNanos = parts.env().nanos();
    parts.log().partitions().stream()
        .filter(number -> number >= mirrors.partitions)
        .forEach(unsampled::add);
  }

  /** For the next report. */
  public @Nullable RoleChange news() {
    return news != null && news.isNewsTo(parts.state().role()) ? news : null;
  }

  public void onTick(long nowNanos) {
    if (nowNanos < reviewNanos) {
      return;
    }
    reviewNanos = nowNanos + REVIEW_NANOS;
    if (role.version() != parts.state().role().version()) {
      role = parts.state().role();
      rounds.clear();
    }
    if (role.successor().isEmpty() && parts.switchboard().level() >= Levels.SECOND) {
      lookForNews();
      mirrors
          .heardAddresses()
          .forEach(heard -> tell(new RoleChange(RoleChange.Kind.SOURCE_MOVED, heard, List.of())));
    }
    List.copyOf(unsampled).forEach(this::sample);
    hasStartedInARestore =
        hasStartedInARestore && !parts.state().modes().where(Mode.RESTORING::equals).isEmpty();
    if (hasDuty() || !role.isGuarded() || !role.unstopped().isEmpty() || hasStartedInARestore) {
      List.copyOf(parts.log().partitions()).forEach(this::review);
    }
    reviewNotices(mirrors.termLedHere(0) == 0 ? List.of() : role.unstopped());
  }

  /** A restore closes all partitions, so one tells whether the others are worth a visit. */
  private void sample(int stream) {
    Config config = mirrors.replicas.host.configOf(stream);
    if (!parts.log().holds(stream)) {
      unsampled.remove(stream);
    } else if (config != null
        && config.primary().equals(parts.log().self())
        && parts.state().inStream(config.partitions().first()).appliedIndex() > 0) {
      run(
          config.partitions().first(),
          ASK,
          found -> {
            unsampled.remove(stream);
            hasStartedInARestore |= Station.CODEC.fromBytes(found).mode() == Mode.RESTORING;
          },
          () -> {});
    }
  }

  /** Whether each partition must be enlisted, or must send its callers elsewhere. */
  private boolean hasDuty() {
    return role.source() != null || !role.successor().isEmpty();
  }

  /** A term does not open a stream's partitions, so only a visit shows this node their modes. */
  private void review(int number) {
    Config config = mirrors.replicas.host.configOf(number);
    if (config == null
        || (config.stream() == null && !hasDuty())
        || mirrors.termLedHere(config.partitions().first()) != config.term()) {
      rounds.remove(number);
      return;
    }
    Round round = rounds.get(number);
    if (round == null || round.term != config.term()) {
      round = new Round(config);
      rounds.put(number, round);
    }
    if (round.unasked.isEmpty()) {
      round.unasked.addAll(round.unproven);
      for (int asks = Math.min(ASKED_AT_ONCE, round.unasked.size()); asks > 0; asks--) {
        askNext(round);
      }
    }
  }

  private void askNext(Round round) {
    Integer partition = round.unasked.poll();
    while (partition != null && asked.contains(partition)) {
      partition = round.unasked.poll();
    }
    if (partition != null) {
      review(partition, round);
    }
  }

  private void review(int partition, Round round) {
    Role judged = role;
    Role.Elder source = role.successor().isEmpty() ? role.source() : null;
    run(
        partition,
        source == null ? ASK : RestoreStep.bare(0, 0, false),
        found -> {
          if (!judged.equals(parts.state().role())) {
            return;
          }
          Transition due =
              source != null
                  ? enlistmentOf(RestoreStep.Standing.CODEC.fromBytes(found), source)
                  : hasDuty() ? evictionOf(Station.CODEC.fromBytes(found)) : null;
          if (due == null) {
            round.unproven.remove(partition);
          } else {
            parts.env().reached("a partition is told its cluster's role");
            run(partition, due, station -> {}, () -> {});
          }
        },
        () -> askNext(round));
  }

  private @Nullable Transition evictionOf(Station found) {
    Transition.Seal evict = new Transition.Seal(Transition.Seal.Kind.EVICT, 0, role.successor());
    return evict.after(found.restoration()) == null ? null : evict;
  }

  private static @Nullable Transition enlistmentOf(RestoreStep.Standing found, Role.Elder source) {
    return found.stage() == Restoration.Stage.EMPTY
        ? new Transition.Enlist(source.address(), source.partitions(), false)
        : null;
  }

  private void lookForNews() {
    int[] telling =
        mirrors
            .ledWith(mode -> mode == Mode.SEALED || (!role.isKnown() && mode != Mode.RESTORING))
            .stream()
            .toArray();
    if (telling.length > 0) {
      run(
          telling[parts.env().random().nextInt(telling.length)],
          ASK,
          found -> onStation(Station.CODEC.fromBytes(found)),
          () -> {});
    }
  }

  private void onStation(Station station) {
    Mirrored mirrored = station.mirrored();
    if (!station.successor().isEmpty()) {
      tell(new RoleChange(RoleChange.Kind.HAND_OVER, station.successor(), List.of()));
    } else if (mirrored != null && station.mode() == Mode.STANDBY) {
      tell(new RoleChange(RoleChange.Kind.FOLLOW, "", List.of(mirrored.elderIn(role))));
    } else if (mirrored != null && station.mode() == Mode.SUCCEEDING) {
      tell(
          new RoleChange(
              RoleChange.Kind.FORCE, mirrored.ownAddress(), List.of(mirrored.elderIn(role))));
    }
  }

  private void reviewNotices(List<Role.Elder> due) {
    for (Role.Elder elder : List.copyOf(notices.keySet())) {
      if (!due.contains(elder)) {
        Objects.requireNonNull(notices.remove(elder)).close();
      }
    }
    for (Role.Elder elder : due) {
      if (notices
          .computeIfAbsent(elder, absent -> new StopNotice(parts, elder, role.ownAddress()))
          .isDone()) {
        tell(new RoleChange(RoleChange.Kind.STOPPED, "", List.of(elder)));
      }
    }
  }

  private void tell(RoleChange seen) {
    if (news() == null && seen.isNewsTo(role)) {
      news = seen;
      parts.managers().reportSoon();
    }
  }

  /** The next review tries again whatever fails. */
  private void run(int partition, SystemCommand command, Consumer<byte[]> then, Runnable always) {
    if (asked.add(partition)) {
      mirrors.replicas.run(
          partition,
          command,
          command instanceof Transition,
          (status, body) ->
              parts
                  .env()
                  .atEndOfTurn(
                      () -> {
                        asked.remove(partition);
                        if (status == Status.OK) {
                          then.accept(body);
                        }
                        always.run();
                      }));
    }
  }
}
