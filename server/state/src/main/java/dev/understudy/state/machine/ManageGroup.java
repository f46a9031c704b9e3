package dev.understudy.state.machine;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.rows.SystemRows;
import org.jspecify.annotations.Nullable;

/** A client's command about a consumer group, as a node sees it. */
public record ManageGroup(GroupCommand command) implements SystemCommand {
  static final Codec<ManageGroup> CODEC =
      Codec.of(
          (manage, out) -> GroupCommand.CODEC.encode(manage.command, out),
          in -> new ManageGroup(GroupCommand.CODEC.decode(in)));

  /** The entry is null in a read. */
  public byte[] runOn(SystemRows rows, @Nullable Entry entry) {
    return command.runOn(rows, entry == null ? 0 : entry.index());
  }
}
