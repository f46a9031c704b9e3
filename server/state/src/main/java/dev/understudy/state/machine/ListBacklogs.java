package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.OutboxTable;
import java.util.ArrayList;
import java.util.List;

/** Reads the first backlogs from a target on, in a list that is empty only at the end. */
public record ListBacklogs(int fromTarget) implements SystemCommand {
  public static final Codec<List<Backlog>> RESULT = Records.listOf(Backlog.CODEC);

  private static final int MOST = 4096;

  public byte[] runOn(SystemRows store) {
    List<Backlog> found = new ArrayList<>();
    new OutboxTable(store)
        .visitBacklogsFrom(fromTarget, each -> found.add(each) && found.size() < MOST);
    return RESULT.toBytes(found);
  }
}
