package dev.understudy.service;

/** How one heap state compares with another. */
public enum Likeness {
  /** Equal, but for the order of lists that the service does not keep, as from a hash table. */
  SAME,

  /** A list has another order, and no probe shows whether the service keeps it. */
  MAYBE_OTHER_ORDER,

  /** Every probe took it for a queue. A hash table can pass them all, so this is no proof. */
  OTHER_ORDER,

  OTHER_CONTENT
}
