package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.StoredConfig;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Tells managers that are being rebuilt what this node stores, and then refuses the old ones. */
final class Recollection {
  private static final int CONFIGS_PER_MESSAGE = 5000;

  private final Environment env;
  private final NodeLog log;
  private final Identity identity;
  private final Managers.Listener node;
  private final LongSupplier syncedVersion;
  private final CharterFile charter;
  private long warnedInEpoch;

  Recollection(
      Environment env,
      NodeLog log,
      Identity identity,
      Managers.Listener node,
      LongSupplier syncedVersion) {
    this.env = env;
    this.log = log;
    this.identity = identity;
    this.node = node;
    this.syncedVersion = syncedVersion;
    this.charter = new CharterFile(env);
  }

  /** Returns whether the message needs nothing more: it is of this matter, or must be ignored. */
  boolean takes(ManagerLink link, ReportMessage message) {
    if (message instanceof RebuildMessage.Recall recall) {
      onRecall(link, recall);
    } else if (link.epoch() < log.epoch()) {
      refuse(link, message);
    } else if (message instanceof RebuildMessage.Keep keep) {
      charter.store(keep.charter());
    } else {
      return false;
    }
    return true;
  }

  private void refuse(ManagerLink link, ReportMessage message) {
    if (message instanceof ReportMessage.FromLeader || message instanceof ReportMessage.NotLeader) {
      link.send(new RebuildMessage.Outdated());
      if (message instanceof ReportMessage.FromLeader && warnedInEpoch != log.epoch()) {
        warnedInEpoch = log.epoch();
        env.reached("a node refuses managers of an earlier epoch");
        env.log(
            Environment.Level.WARN,
            "ignoring the manager at " + link.address + ", which is from before a rebuild");
      }
    }
  }

  private void onRecall(ManagerLink link, RebuildMessage.Recall recall) {
    if (!charter.hasBeenRead() || (log.cluster() != 0 && log.cluster() != recall.cluster())) {
      return;
    }
    if (recall.epoch() == 0 || recall.epoch() < log.epoch()) {
      answer(link, recall);
    } else {
      log.join(recall.cluster(), recall.epoch(), () -> answer(link, recall));
    }
  }

  private void answer(ManagerLink link, RebuildMessage.Recall recall) {
    List<Config> configs = new ArrayList<>();
    List<Integer> unconfigured = new ArrayList<>();
    for (int partition : node.heldPartitions()) {
      byte[] note = log.partition(partition).note();
      if (note.length == 0) {
        unconfigured.add(partition);
      } else {
        configs.add(StoredConfig.fromBytes(note).config());
      }
    }
    for (int from = 0; from < configs.size(); from += CONFIGS_PER_MESSAGE) {
      int to = Math.min(configs.size(), from + CONFIGS_PER_MESSAGE);
      link.send(new RebuildMessage.Stored(configs.subList(from, to)));
    }
    link.send(
        new RebuildMessage.Inventory(
            recall.epoch(),
            log.epoch(),
            syncedVersion.getAsLong(),
            identity.rack(),
            identity.address(),
            identity.schema(),
            charter.charter(),
            unconfigured));
  }
}
