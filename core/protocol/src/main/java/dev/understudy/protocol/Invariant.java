package dev.understudy.protocol;

/** What the recovery rules guarantee. A process that finds one broken stops before it does harm. */
public enum Invariant {
  /** Rule 1: only a member commits, and on two machines unless it has leave to go on alone. */
  COMMIT_ON_TWO_MACHINES,
  /** Rule 1: a commit point lies within the log. */
  COMMIT_WITHIN_LOG,
  /** Rule 2: no lost disk is a member or a voucher. */
  LOST_DISK_HAS_NO_VOTE,
  /** Rule 4: a term begins on a log that contains the floor. */
  TERM_CONTAINS_FLOOR,
  /** Rule 5: no entry that was seen to commit is cut off. */
  COMMITTED_IS_NEVER_TRUNCATED,
  /** Rule 6: a member leaves as a voucher, unless it is lost. */
  LEAVING_MEMBER_VOUCHES,
  /** Rule 6: only an operator lowers the floor. */
  FLOOR_NEVER_FALLS,
  /** Rule 7: a copy is deleted only once the partition no longer names its node. */
  NAMED_COPY_IS_KEPT,
  /** A configuration gives roles only to nodes that can have them. */
  ROLES_ARE_CONSISTENT;

  /** The subject is named in the error, and is not turned into text before. */
  public void require(boolean holds, Object subject) {
    if (!holds) {
      throw new IllegalStateException("the invariant " + this + " is broken by " + subject);
    }
  }
}
