package dev.understudy.node.replica.protocol;

/**
 * What a replica does for its partition. {@link Replica} makes every transition:
 *
 * <ul>
 *   <li>to {@link Primary}, when a new term appoints this boot;
 *   <li>to {@link Backup}, when the primary of the latest term opens it, as a member or not;
 *   <li>to {@link Idle}, at a new term, on damage, on removal, and when a backup's attachment ends.
 * </ul>
 */
sealed interface ReplicaRole permits Primary, Backup, ReplicaRole.Idle {
  /** It waits to be appointed or opened. */
  enum Idle implements ReplicaRole {
    IDLE
  }

  /** More of the log has been synced. */
  default void onDurable() {}
}
