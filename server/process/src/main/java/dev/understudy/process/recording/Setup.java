package dev.understudy.process.recording;

import dev.understudy.manager.ManagerOptions;
import dev.understudy.node.NodeOptions;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import org.jspecify.annotations.Nullable;

/**
 * All that a loop's code is started with, but for the service's code. Either the node's or the
 * manager's options are there.
 *
 * @param diskWorkers those of the disk store, or 0 for the memory store
 * @param schema the service's, by which a replay knows that it has been given the same
 * @param description what the node tells operators of how it was started
 */
@SuppressWarnings("ArrayRecordComponent")
public record Setup(
    @Nullable NodeOptions node,
    int diskWorkers,
    byte[] schema,
    String description,
    @Nullable ManagerOptions manager) {
  /** The first block of a recording. */
  public record Head(String name, long wallMillis, Setup setup) {
    static final Codec<Head> CODEC = Records.codec(Head.class);
  }
}
