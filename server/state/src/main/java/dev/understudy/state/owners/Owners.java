package dev.understudy.state.owners;

import dev.understudy.protocol.Partitioning;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.schema.Schema;
import org.jspecify.annotations.Nullable;

/** Tells whose rows a partition holds, or why that cannot be known. It never guesses. */
public final class Owners {
  private final Schema schema;
  private final int partitions;

  /** Throws {@link IllegalArgumentException} for a service whose keys share one state. */
  public Owners(Schema schema, int partitions) {
    if (!schema.usesStore()) {
      throw new IllegalArgumentException(schema.sharedStateComplaint());
    }
    this.schema = schema;
    this.partitions = partitions;
  }

  /**
   * The key to which a group of that partition belongs, or null if the framework keeps it for the
   * whole partition. Throws {@link IllegalArgumentException} if it cannot tell.
   */
  public @Nullable String keyOf(byte[] group, int partition) {
    SystemGroups.OfKey owner = SystemGroups.parse(group);
    if (owner != null) {
      return owner.key();
    } else if (SystemGroups.spaceOf(group) != null) {
      return null;
    }
    ScopedName scoped = ScopedName.decode(group);
    String name = scoped.name();
    if (!schema.groupsAreKeysIn(scoped.service())) {
      throw new IllegalArgumentException(schema.sharedRowsComplaint(scoped.service()));
    } else if (Partitioning.partitionOf(name, partitions) != partition) {
      throw new IllegalArgumentException(
          "%s is marked @GroupsAreKeys, but partition %d has a group that none of its keys names. `export` shows the groups"
              .formatted(schema.nameOf(scoped.service()), partition));
    }
    return name;
  }
}
