package dev.understudy.manager.group;

import dev.understudy.protocol.report.RebuildMessage.Inventory;
import dev.understudy.service.schema.Schemas;
import java.util.Collection;
import java.util.List;

/** The schema that a cluster had enabled, which nodes that start with another must not change. */
final class SchemaMemory {
  private byte[] latest = {};
  private long latestVersion = -1;

  /** Takes what a manager or a node remembers. An empty schema says nothing. */
  void offer(byte[] schema, long enabledAt) {
    if (schema.length > 0 && enabledAt > latestVersion) {
      latest = schema;
      latestVersion = enabledAt;
    }
  }

  /** False if nobody remembers it, and the nodes were not started alike. */
  boolean isKnown(Collection<Inventory> answers) {
    return latest.length > 0 || Schemas.agree(ofHolders(answers));
  }

  /** There must be an answer. */
  byte[] toEnable(Collection<Inventory> answers) {
    return latest.length > 0 ? latest : Schemas.toEnableAnew(ofHolders(answers));
  }

  /** A node without data may never have been admitted. */
  private static List<byte[]> ofHolders(Collection<Inventory> answers) {
    // A log keeper has none.
    List<Inventory> ofNodes = answers.stream().filter(each -> each.schema().length > 0).toList();
    boolean anyHolds = ofNodes.stream().anyMatch(each -> !each.held().isEmpty());
    return ofNodes.stream()
        .filter(each -> !anyHolds || !each.held().isEmpty())
        .map(Inventory::schema)
        .toList();
  }
}
