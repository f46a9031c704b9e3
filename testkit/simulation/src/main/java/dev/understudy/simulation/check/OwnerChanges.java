package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Regrouping;
import java.util.List;
import java.util.Objects;

/** Tells the checkers of each configuration: who owns its partitions, and what it gives up. */
final class OwnerChanges {
  private final Checkers all;

  OwnerChanges(Checkers all) {
    this.all = all;
  }

  void onConfigured(Config config) {
    int partition = config.partition();
    Config before = all.configurations.inSlot(partition);
    boolean isNewOwner = before == null || all.configurations.hasEnded(partition);
    if (!all.configurations.onConfigured(config)) {
      return;
    } else if (isNewOwner) {
      onNewOwner(config, before == null, all.configurations.takePartitions(config));
    }
    if (all.losses.hasLost(partition)) {
      return;
    }
    EntryId floor = config.evidence().floor();
    if (before != null && before.forcedAt() != config.forcedAt()) {
      all.losses.onRecovered(partition);
      if (all.events != null) {
        config.partitions().stream().forEach(all.events::onRecovered);
      }
      config
          .formers()
          .forEach(former -> all.copies.of(partition, former.node()).onGivenUp(config.forcedAt()));
    } else {
      all.losses.onSettled(partition, floor.index(), floor.term());
    }
    all.acknowledgements.onConfigured(before, config);
    all.machines.onConfigured(before, config, all.clock.getAsLong());
    all.retention.onConfigured(isNewOwner ? null : before, config);
    // A member that lacks a commit does harm only if it then has to lead, which few runs come to.
    if (config.forcedAt() <= all.primaries.newestTerm(partition)) {
      all.saved.requireOfMembers(config, floor);
      all.saved.requireOfMembers(config, all.primaries.lastCommit(partition));
    }
    if (!all.accepted.isEmpty()) {
      all.acceptedOfLog(partition).onConfigured(config, all.clock.getAsLong());
      if (!Streams.isLone(config) && before != null && before.forcedAt() != config.forcedAt()) {
        config.partitions().stream().forEach(each -> onRecoveredWithStream(each, config));
      }
    }
  }

  private void onNewOwner(Config config, boolean isNew, List<Config> others) {
    int slot = config.partition();
    Regrouping origin = isNew ? config.origin() : null;
    all.regroupings.onTakenUpAgain(slot);
    if (others.stream().anyMatch(other -> all.losses.hasLost(other.partition()))) {
      all.losses.excuse(slot);
    } else if (origin != null) {
      onBorn(config, origin, others);
    } else if (isNew && !others.isEmpty() && !config.members().isEmpty()) {
      all.regroupings.broken(config, "a second owner is " + config);
    } else {
      others.stream()
          .filter(other -> all.regroupings.overrides(config, other))
          .forEach(other -> onOverridden(config, other));
    }
  }

  private void onOverridden(Config config, Config other) {
    if (all.acknowledgements.firstForsaken(other.partition()) <= Regrouping.BASE_INDEX + 1) {
      all.losses.excuse(config.partition());
    } else {
      all.regroupings.broken(
          config, "%s may serve, although %s has committed".formatted(config, other));
    }
  }

  private void onBorn(Config child, Regrouping origin, List<Config> parents) {
    for (Member member : origin.members()) {
      all.copies
          .of(child.partition(), member.node())
          .inherit(all.copies.of(parents.get(0).partition(), member.node()), origin.base());
    }
    if (!all.accepted.isEmpty()) {
      all.acceptedOfLog(child.partition()).beginAt(origin.base(), child.forcedAt());
    }
    if (!origin.parents().isEmpty()) {
      all.regroupings.onBorn(child, origin);
      return;
    } else if (all.accepted.isEmpty()
        || !all.acceptedOfLog(parents.get(0).partition()).isOffered()) {
      all.regroupings.broken(child, "it begins from remnants although no operator accepted a loss");
      return;
    }
    for (int partition : child.partitions().stream().toArray()) {
      if (all.events != null) {
        all.events.onRecovered(partition);
      }
      all.accepted.get(partition).onAccepted(new AcceptedLosses.Offer(0, 0));
      all.accepted.get(partition).onConfigured(child, all.clock.getAsLong());
    }
  }

  /** The partition must keep what it had logged in the entries that its stream must keep. */
  private void onRecoveredWithStream(int partition, Config config) {
    List<Entry> kept = all.acceptedOfLog(config.partition()).salvageable();
    long born = Objects.requireNonNull(config.stream()).born();
    long inherited =
        kept.isEmpty() || config.origin() == null || config.origin().parents().isEmpty()
            ? 0
            : all.accepted.get(partition).entries().stream()
                .filter(entry -> entry.term() < born)
                .count();
    long index =
        kept.stream()
            .flatMap(entry -> entry.sections().stream())
            .filter(section -> section.partition() == partition)
            .mapToLong(section -> section.run().lastIndex())
            .max()
            .orElse(inherited);
    all.accepted.get(partition).onAccepted(new AcceptedLosses.Offer(index, index));
    all.accepted.get(partition).onConfigured(config, all.clock.getAsLong());
  }
}
