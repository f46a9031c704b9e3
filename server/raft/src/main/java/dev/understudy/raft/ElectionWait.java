package dev.understudy.raft;

import java.util.List;
import java.util.stream.Collectors;

/**
 * Why the managers can elect no leader.
 *
 * @param awaited the managers that do not answer, or cannot write their disks
 */
public record ElectionWait(Kind kind, List<Integer> awaited) {
  /** What is missing. */
  public enum Kind {
    /** A majority answers, but too few of it are sure of their disks. */
    EVIDENCE,
    /** Too few voters answer. */
    MAJORITY,
    /** Too few voters have their disks, even with those that do not answer. */
    DISKS,
    /** Every manager is blank, and none was told to create a cluster. */
    BLANK
  }

  /** The cause and the way out, for an operator. */
  public String explanation() {
    String names = awaited.stream().map(id -> "manager:" + id).collect(Collectors.joining(" "));
    return switch (kind) {
      case EVIDENCE ->
          "the managers wait for "
              + names
              + ": too few of the others have run on since they last agreed, and a rebooted one"
              + " may have been restored from an image. Start it; or, if it is gone for good, run"
              + " `understudy write-off "
              + names
              + " --yes`. They go on unasked only once every node has restarted, and answers with its copies intact";
      case MAJORITY ->
          "the managers wait for "
              + names
              + ": the rest are no majority. Start them; or, if their disks are gone for good,"
              + " start empty managers and run `understudy rebuild-managers --yes`";
      case BLANK ->
          "no manager is in a cluster. If they have lost their disks, run `understudy rebuild-managers`; to create a new cluster, start one with --init";
      case DISKS ->
          "half or more of the managers have lost their disks or were restored from images; run"
              + " `understudy rebuild-managers --yes`";
    };
  }
}
