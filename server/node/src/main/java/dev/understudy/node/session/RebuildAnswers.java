package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.StoredConfig;
import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Tells managers that are being rebuilt what this node stores, and then refuses the old ones. */
final class RebuildAnswers {
  private static final int CONFIGS_PER_MESSAGE = 5000;

  private final Environment env;
  private final NodeLog log;
  private final NodeProfile identity;
  private final Managers.Listener node;
  private final ManagerGroup group;
  private final Supplier<ReportMessage.Ping> ping;
  private final Runnable onReleased;
  private final CharterFile charter;
  private final RoleFile role;
  private long warnedInEpoch;

  RebuildAnswers(
      Environment env,
      NodeLog log,
      NodeProfile identity,
      Managers.Listener node,
      ManagerGroup group,
      Supplier<ReportMessage.Ping> ping,
      Runnable onReleased) {
    this.onReleased = onReleased;
    this.env = env;
    this.log = log;
    this.identity = identity;
    this.node = node;
    this.group = group;
    this.ping = ping;
    this.charter = new CharterFile(env);
    this.role = new RoleFile(env, node);
  }

  /** Must come before any manager is heard. */
  void read(Runnable then) {
    charter.read(() -> role.read(then));
  }

  /** Until then a new boot runs no code, since rebuilt managers might not learn that it had. */
  boolean isStored() {
    return charter.isStored();
  }

  /** False only if the charter is known, and does not list that node. */
  boolean mayList(int peer) {
    Charter known = charter.charter();
    return known == null || known.lists(peer);
  }

  /** Managers of any earlier one are ignored. */
  long epoch() {
    long epoch = log.epoch();
    for (long promised : charter.promised()) {
      epoch = Math.max(epoch, promised);
    }
    return epoch;
  }

  /** A node that the rebuild went on without can learn of it only from its peers. */
  void onFounded(long epoch) {
    if (epoch > epoch()) {
      env.reached("a node hears of a rebuild from a peer");
      promise(epoch, () -> {});
    }
  }

  /** Returns whether the message needs nothing more: it is of this matter, or must be ignored. */
  boolean takes(ManagerLink link, ReportMessage message) {
    if (message instanceof RebuildMessage.Recall recall) {
      onRecall(link, recall);
    } else if (message instanceof RebuildMessage.Release release) {
      if (charter.promised().contains(release.epoch())) {
        env.reached("a node is released from an epoch");
        charter.setPromised(promisedExcept(release.epoch()).toList(), () -> {});
        onReleased.run();
      }
    } else if (link.epoch() < epoch()) {
      refuse(link, message);
    } else if (message instanceof RebuildMessage.Keep keep) {
      charter.store(
          keep.charter(),
          () -> {
            if (ping.get().syncedVersion() == 0) {
              link.ask(ping.get());
            }
          });
    } else {
      if (message instanceof ReportMessage.Synced synced) {
        role.onTold(synced.role());
      }
      return false;
    }
    return true;
  }

  private void refuse(ManagerLink link, ReportMessage message) {
    if (message instanceof ReportMessage.FromLeader || message instanceof ReportMessage.NotLeader) {
      link.send(new RebuildMessage.Outdated(log.cluster(), epoch()));
      if (message instanceof ReportMessage.NotLeader blank) {
        // A manager that has lost its disk is in no epoch, and names whoever coordinates a rebuild.
        group.learn(blank.managers().stream().filter(each -> each.node() == NodeIds.NONE).toList());
      }
      if (message instanceof ReportMessage.FromLeader && warnedInEpoch != epoch()) {
        warnedInEpoch = epoch();
        env.reached("a node refuses managers of an earlier epoch");
        env.log(
            Environment.Level.WARN,
            "ignoring the manager at " + link.address + ", which is from before a rebuild");
      }
    }
  }

  private void onRecall(ManagerLink link, RebuildMessage.Recall recall) {
    boolean ours = log.cluster() == recall.cluster();
    boolean free =
        log.cluster() == 0
            || (log.cluster() == recall.emptyCluster() && log.partitions().isEmpty());
    if (!ours && !free) {
      return;
    } else if (recall.epoch() == 0 || recall.epoch() < epoch()) {
      answer(link, recall);
    } else if (!ours) {
      log.join(recall.cluster(), log.epoch(), () -> onRecall(link, recall));
    } else {
      promise(recall.epoch(), () -> answer(link, recall));
    }
  }

  private void promise(long epoch, Runnable onDurable) {
    charter.setPromised(Stream.concat(promisedExcept(epoch), Stream.of(epoch)).toList(), onDurable);
  }

  private Stream<Long> promisedExcept(long epoch) {
    return charter.promised().stream().filter(each -> each != epoch && each > log.epoch());
  }

  private void answer(ManagerLink link, RebuildMessage.Recall recall) {
    if (group.hasLeader()) {
      // A leader that has gone silent is given up only when it owes an answer.
      group.leaderOrAll().forEach(leader -> leader.ask(ping.get()));
    }
    List<Config> configs = new ArrayList<>();
    List<Integer> held = node.heldPartitions();
    List<Integer> intact = new ArrayList<>();
    ReportMessage.Ping versions = ping.get();
    boolean rolledBack = versions.syncedVersion() == 0 && log.isBehindProof();
    for (int partition : held) {
      byte[] note = log.partition(partition).note();
      Config stored = StoredConfig.in(note);
      if (stored != null && !StoredConfig.hasEnded(note)) {
        configs.add(stored);
        if (!rolledBack && !log.partition(partition).isDamaged()) {
          intact.add(partition);
        }
      }
    }
    for (int from = 0; from < configs.size(); from += CONFIGS_PER_MESSAGE) {
      int to = Math.min(configs.size(), from + CONFIGS_PER_MESSAGE);
      link.send(new RebuildMessage.Stored(configs.subList(from, to)));
    }
    link.send(
        new RebuildMessage.Inventory(
            recall.epoch(),
            epoch(),
            versions.syncedVersion(),
            versions.knownVersion(),
            group.hasLeader(),
            log.earlierBoots(),
            identity.rack(),
            identity.address(),
            identity.schema(),
            charter.charter(),
            held,
            intact,
            rolledBack,
            role.role()));
  }
}
