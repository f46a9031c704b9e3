package dev.understudy.raft;

import dev.understudy.env.Address;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Family;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What managers say to each other. Each travels in an {@link Envelope}. */
sealed interface RaftMessage {
  Codec<RaftMessage> CODEC =
      new Family<RaftMessage>()
          .with(0, Probe.class)
          .with(1, Standing.class)
          .with(2, Synced.class)
          .with(3, AskVote.class)
          .with(4, Vote.class)
          .with(5, TakeOver.class)
          .with(6, Append.class)
          .with(7, Appended.class)
          .with(
              8,
              Install.class,
              (install, out) ->
                  install.block.encode(
                      out.putVar(install.term).putVar(install.attempt).putVar(install.position)),
              in -> new Install(in.getVar(), in.getVarInt(), in.getVar(), SnapshotBlock.decode(in)))
          .with(9, Installed.class)
          .with(10, Confirm.class)
          .with(11, Offer.class);

  /** Asks for a {@link Standing}. It also keeps an idle connection tested. */
  record Probe() implements RaftMessage {}

  /**
   * What one manager needs to know of another, apart from the log.
   *
   * @param yourMark the highest mark held of the asker's disk
   * @param blankWith if the sender has never been in a cluster, the managers that it was told of
   * @param led whether it leads, or follows a leader
   */
  record Standing(
      @Nullable DiskMark yourMark,
      @Nullable List<Address> blankWith,
      boolean init,
      boolean led,
      boolean diskHealthy,
      List<Long> writtenOff)
      implements RaftMessage {}

  /** Sent for the mark on its envelope. */
  record Synced() implements RaftMessage {}

  /**
   * Asks for a vote.
   *
   * @param trial a pre-vote: the term is the one that it would stand in, and nothing changes
   * @param invited the leader asked it to stand, so a voter need not wait for that leader's silence
   * @param writtenOff the disks that the election goes without, which a voter must hear no more
   */
  record AskVote(
      long term,
      long lastIndex,
      long lastTerm,
      boolean trial,
      boolean invited,
      List<Long> writtenOff)
      implements RaftMessage {}

  /**
   * A granted vote has the term asked for. A refusal has the voter's own.
   *
   * @param waived the sender's log is the better one, but by that log it does not vote. It has been
   *     heard, and adds nothing to a majority.
   */
  record Vote(long term, boolean trial, boolean granted, boolean waived) implements RaftMessage {}

  /** Makes that run of a doubted manager sure, as that incarnation. */
  record Confirm(long boot, long incarnation) implements RaftMessage {}

  /** See {@link Raft#offerToLead}. */
  record Offer(long term, long weight) implements RaftMessage {}

  /** The leader asks a voter to stand at once. */
  record TakeOver(long term) implements RaftMessage {}

  /**
   * Entries, or a heartbeat.
   *
   * @param attempt rises when the leader backs up, so it can ignore refusals of what was in flight
   */
  record Append(
      long term,
      int attempt,
      long previousIndex,
      long previousTerm,
      List<LogEntry> entries,
      long commitIndex)
      implements RaftMessage {}

  /**
   * A follower's position, sent on receipt and again after each sync.
   *
   * @param index if accepted, the last entry that is durable and matches the leader's; if not, the
   *     entry to try from
   */
  record Appended(long term, int attempt, boolean accepted, long index, boolean diskHealthy)
      implements RaftMessage {}

  /** The block at a position of the leader's snapshot file. */
  record Install(long term, int attempt, long position, SnapshotBlock block)
      implements RaftMessage {}

  /** The follower holds the file up to a position. If not accepted, sending resumes from there. */
  record Installed(long term, int attempt, boolean accepted, long position)
      implements RaftMessage {}
}
